#pragma once

#include <list>

#include "transfer/earlier_versions.h"
#include "transfer/page_placer.h"

namespace gangway::transfer {

// Gets each page of one offer from the nearest host that has it, and passes it to a PagePlacer.
// Loop only.
//
//   this host ──no──▶ claim at the index ──"yours"──▶ pull from the source
//                           ▲     └──"theirs"──▶ fetch from that holder
//                           └── nobody has it ◀── ask every neighbour ◀──┘ the holder lacks it
//
// A holder that is slow is asked last, since its mirror has most of its pages. But to ask every
// neighbour is to wait for the slowest, so a domain's urgent offer does that only after a failure.
class OfferResolver {
 public:
  struct Result {
    IndexList changed;  // at the source, and so not placed
    uint32_t found_on_host = 0;
    uint32_t found_in_rack = 0;
    bool saw_failure = false;  // a failure may have made a page cross twice
    bool congested = false;    // it had to wait for room to keep its pages
  };

  OfferResolver(Destination& destination, const OfferRequest& offer);
  Task<Result> run();
  size_t pages() const { return states_.size(); }
  bool is_held_up() const;  // it waits for a neighbour that is late or slow, and for no pull
  // Lets other transfers get the pages that it is pulling. Its pulls go on, so those cross twice.
  void release_pulls();

 private:
  // An unproven page has only the fingerprint of one in this rack. It stays as it is, so the
  // offer's check differs, and an honest source offers it again under another fingerprint.
  enum class State : uint8_t { kWanted, kPlaced, kChanged, kUnproven };

  Task<> run_pass(IndexList wanted);
  Task<> copy_local(IndexList which);
  Task<IndexList> copy_any_local(IndexList which);
  Task<> claim(IndexList which, std::optional<dedup::HolderMiss> miss, vault::Origin origin);
  void follow_answers(const IndexList& claimed, std::span<const dedup::Answer> answers,
                      uint64_t view, vault::Origin origin, TaskGroup& tasks);
  Task<> pull_after_asking(std::string rival, IndexList which, vault::Origin origin);
  Task<> pull(IndexList which, vault::Origin origin);
  Task<> pull_together(IndexList which, vault::Origin origin);
  Task<IndexList> pull_once(const IndexList& which, vault::Origin origin, bool again);
  Task<std::optional<net::WithPayload<proto::Fetched>>> call_neighbour(
      std::string host, proto::Fetch request, SlowHosts slow_hosts = SlowHosts::kAsk);
  Task<> fetch_from_holder(IndexList which, dedup::HolderMiss holder);
  Task<> fetch_from_anyone(IndexList which, const std::string& except, SlowHosts slow_hosts);
  Task<bool> fetch_frame(std::string host, IndexList which);
  Task<bool> place_fetched(const std::string& host, const IndexList& which,
                           const net::WithPayload<proto::Fetched>& reply);
  proto::Fetch make_fetch(const IndexList& which, bool only_ask) const;

  size_t most_in_copy() const;
  Task<> share(std::vector<const WrittenPages*> recorded);
  void finish(const IndexList& which, State state);
  IndexList those(const IndexList& which, State state) const;

  Destination& destination_;
  dedup::DedupSession& session_;
  const OfferRequest& offer_;
  const page::Prover prover_;
  PagePlacer placer_;
  EarlierVersions earlier_{destination_, offer_};
  dedup::InFlightPages::Reservation reservation_;
  std::vector<State> states_;
  size_t claims_ = 0;  // under way
  std::list<const IndexList*> pulls_;
  std::multiset<std::string> awaited_;  // the hosts of the fetches under way
  Result result_;
};

}  // namespace gangway::transfer

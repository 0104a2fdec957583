#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "dedup/core_transfer_log.h"
#include "rack/member.h"
#include "replication/allowance.h"
#include "transfer/offer_namer.h"
#include "transfer/page_codec.h"
#include "transfer/send_window.h"
#include "transfer/similarity_sender.h"

namespace gangway::transfer {

// The source's side of one transfer. It offers pages, answers pulls, and knows which pages the
// destination does not have as the table has them. Nobody else may change the source's table until
// finish() has returned. Loop only.
class PageSender : public std::enable_shared_from_this<PageSender> {
 public:
  using Filter = std::function<bool(PageNumber)>;

  // It adds to `record` each page that the destination says has arrived.
  PageSender(std::unique_ptr<PageSource> source, proto::Gang gang, std::string ticket_key,
             const rack::Member& member, net::ConnectionPtr connection,
             std::shared_ptr<dedup::CoreTransferLog> record, std::weak_ptr<SenderContext>& context);

  static void route(net::Router& router);

  void set_priority(Priority priority) { priority_ = priority; }
  void set_can_wait(bool can_wait) { can_wait_ = can_wait; }  // see proto::Offer
  void set_in_pause(bool in_pause) { in_pause_ = in_pause; }

  std::function<Task<>()> stand_aside;  // optional: it is awaited before each offer that can wait

  // Offers, in order, each page that is due now and that `chosen` accepts when its turn comes.
  // Returns how many that was, while the last are still on their way.
  Task<size_t> send(Filter chosen = [](PageNumber) { return true; });
  Task<> all_accepted();
  const page::PageSet& in_offers() const { return in_offer_; }
  size_t count_due() const { return due().count(); }
  Duration time_at_cap(size_t pages) const;  // uncompressed

  // From now on send() and all_accepted() throw this. What has been offered can still be pulled.
  void fail(Error error);
  bool has_failed() const { return failure_.has_value(); }
  // Refuses further pulls, and waits for the pages that are on their way. It gives up once nothing
  // has been sent, by `sent_at`, and nothing has arrived for `patience`. Returns whether they have
  // all arrived.
  Task<bool> stop_sending(Duration patience, std::function<Time()> sent_at);
  Task<> finish();  // closes the connection; once

  proto::PageCounts& counts() { return counts_; }
  Time progressed_at() const { return progressed_at_; }  // when pages last arrived
  bool saw_failure() const { return saw_failure_; }

 private:
  struct Open {
    std::vector<PageNumber> pages;
    std::vector<page::Fingerprint> fingerprints;
    IndexList deltas;
    size_t pages_pulled = 0;
    size_t pages_acked = 0;
    size_t bytes = 0;
    std::optional<Time> first_pull;
    Duration pull_time{};
    bool renamed = false;       // after a collision of fingerprints
    bool uses_bases = false;    // so they must not change until it has been accepted
    bool stands_alone = false;  // for proto::OfferAgain, whose page can have no bases
    // By index, for the pages that were sent with bases and have not arrived yet.
    absl::flat_hash_map<uint32_t, SimilaritySender::Candidate> candidates;
  };

  // The destination's calls. They throw Error::kInvalid if it departs from what is on offer.
  Task<proto::Pulled> answer(const proto::Pull& pull, net::Call& call);
  Task<proto::Pulled> make_reply(std::shared_ptr<Open> open, const proto::Pull& pull,
                                 net::Call& call);
  proto::Offer offer_again(const proto::OfferAgain& request);
  void note(const proto::PullAck& ack);

  void take_back(Open& open, const IndexList& lacking_bases);
  Task<> withdraw_bases(std::span<const PageNumber> pages);
  page::PageSet due() const;
  size_t end_of_known_zeros(PageNumber page) const;
  size_t in_window() const { return running_ - std::min(held_, running_); }
  size_t count_in_flight() const;
  std::shared_ptr<Open> find_open(uint64_t offer) const;
  Task<> offer(std::vector<PageNumber> batch, size_t joined);
  Task<proto::Accepted> call_with_fingerprints(proto::Offer& offer,
                                               std::span<const page::Fingerprint> fingerprints);
  OfferNamer namer(uint32_t naming) const;
  proto::Offer open_offer(NamedPages named, const std::vector<PageNumber>& zeros);
  Task<> offer_hashed(std::vector<PageNumber> named, std::vector<PageNumber> zeros, size_t joined);

  const std::unique_ptr<PageSource> source_;
  const proto::Gang gang_;
  const std::string ticket_key_;
  replication::AllowanceMaker allowances_{ticket_key_};
  const rack::Member& member_;
  const net::ConnectionPtr connection_;
  const std::shared_ptr<dedup::CoreTransferLog> record_;
  Priority priority_ = Priority::kNormal;
  bool can_wait_ = false;
  bool in_pause_ = false;

  page::PageSet unsent_;    // the destination lacks what the table says
  page::PageSet in_offer_;  // which has not been accepted yet
  page::PageSet offered_;   // ever: so the destination's page may not be zero
  page::PageSet no_delta_;  // a delta of it went wrong
  uint64_t last_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Open>> open_;
  size_t running_ = 0;  // offers, as the window counts them
  size_t held_ = 0;     // see proto::OffersHeld
  SendWindow window_;
  const std::shared_ptr<SenderContext> context_;
  SimilaritySender similarity_;
  std::optional<Error> failure_;
  bool refuses_pulls_ = false;
  size_t answering_ = 0;  // pulls whose replies are being made
  CondVar changed_;
  Semaphore packing_{32};

  proto::PageCounts counts_;
  Time progressed_at_ = now();
  bool saw_failure_ = false;
  bool is_congested_ = false;  // as the last accepted offer was
};

}  // namespace gangway::transfer

#pragma once

#include "proto/move.pb.h"
#include "transfer/destination.h"

namespace gangway::transfer {

class OfferResolver;

// The destination's side of one transfer. It puts each page that is offered into the sink, and has
// a PageKeeper keep it. It has no route of its own: move::DestinationMove passes it the offers.
// Loop only.
class PageReceiver {
 public:
  // The sink must outlive it, and it must outlive every accept().
  PageReceiver(std::shared_ptr<dedup::DedupSession> session, PageSink& sink, Keeping keeping,
               net::ConnectionPtr source, std::string label);

  void pull_with(Puller puller) { destination_.puller = std::move(puller); }

  // Lets pages come as deltas against what this host has staged of that guest.
  void use_staged_versions_of(const std::string& guest);
  void note_move(MoveId move) { destination_.keeper->note_move(move); }

  // Throws Error::kInvalid for an offer that breaks the rules of proto/move.proto.
  Task<proto::Accepted> accept(const proto::Offer& offer);
  // Makes the open offers fail soon, and refuses any more.
  void stop() { destination_.stopped = true; }

  // Gets a page as the sink's table has it, without reading the sink. No offer may be open, and
  // `into` must be all zeros. Throws if it cannot.
  Task<> read_back(PageNumber page, MutableBytes into);
  const std::shared_ptr<dedup::DedupSession>& session() const { return destination_.session; }

  replication::ImageBuilder& image() { return *destination_.keeper->image(); }  // for kImage
  const proto::PageCounts& received() const { return destination_.received; }
  const page::PageSet& in_offers() const { return open_pages_; }
  bool is_idle() const { return open_offers_ == 0; }
  // An offer has failed half way, so the sink and the image may disagree.
  bool is_broken() const { return broken_; }

 private:
  std::optional<std::vector<page::Fingerprint>> fingerprints_of(const proto::Offer& offer,
                                                                size_t count) const;
  void write_zeros(std::span<const PageNumber> pages);
  Task<proto::Accepted> resolve(const proto::Offer& offer, std::vector<PageNumber> pages,
                                std::vector<page::Fingerprint> fingerprints);
  Task<bool> wait_for_memory(size_t bytes);
  Task<> watch_offers(std::weak_ptr<bool> is_watching);

  Destination destination_;
  page::PageSet open_pages_;
  size_t open_offers_ = 0;
  std::set<OfferResolver*> resolvers_;
  size_t bytes_being_resolved_ = 0;
  CondVar room_;
  size_t held_offers_ = 0;  // as the source was last told
  size_t most_held_offers_ = 0;
  const std::shared_ptr<bool> is_watching_ = std::make_shared<bool>();
  bool broken_ = false;
};

}  // namespace gangway::transfer

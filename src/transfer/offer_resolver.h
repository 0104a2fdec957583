#pragma once

#include "transfer/page_codec.h"
#include "transfer/page_receiver.h"

namespace gangway::transfer {

// Gets each page of one offer from the nearest place that has it, and puts it in the sink, the
// vault and the image. The places are this host, a neighbour, and last the source. Loop only.
class OfferResolver {
 public:
  struct Result {
    IndexList changed;  // at the source, and so not placed
    uint32_t found_on_host = 0;
    uint32_t found_in_rack = 0;
    bool disturbed = false;  // a failure may have made a page cross twice
  };

  OfferResolver(Destination& destination, const OfferRequest& offer);
  Task<Result> run();

 private:
  enum class State : uint8_t { kWanted, kExpected, kPlaced, kChanged };

  Task<> take_turn();
  Task<> take_from_stock(IndexList which);
  Task<> claim_and_get(IndexList which, std::optional<dedup::Disappointment> disappointment,
                       vault::Origin origin);
  Task<IndexList> take_any_in_stock(IndexList which);
  Task<> bring(IndexList which, vault::Origin origin);
  Task<> pull(IndexList which, vault::Origin origin);
  Task<> pull_frame(IndexList which, vault::Origin origin);
  Task<std::vector<PulledPages>> ask_source(const IndexList& which);
  Task<> fetch_named(IndexList which, dedup::Disappointment named);
  Task<> fetch_from_anyone(IndexList which, const std::string& except);
  Task<proto::Fetched> fetch(std::string host, IndexList which, bool only_ask);
  Task<> place(dedup::VerifiedPages pages, std::optional<vault::Origin> store_as,
               vault::Receipts receipts = {});

  void expect(const IndexList& which, dedup::Supply::Stage stage);
  void settle(uint32_t i, State state);
  IndexList those(const IndexList& which, State state) const;

  Destination& destination_;
  dedup::Supply& supply_;
  const OfferRequest& offer_;
  const bool sharing_;
  IndexList all_;
  std::vector<State> states_;
  std::vector<vault::Location> stored_at_;  // in the own log, when the turn began
  Result result_;
};

}  // namespace gangway::transfer

#pragma once

#include "dedup/supply.h"
#include "vault/image.h"

namespace gangway::dedup {

// Pages as they came across the core.
struct Crossed {
  Pages pages;
  size_t wire_bytes = 0;
};

// The pages of one offer, and where they are to go.
struct Errand {
  std::shared_ptr<guest::Copy> copy;
  vault::ImageDraft& image;
  page::Namer namer;
  Priority priority;
  bool repeated;  // under new names, because the old ones collided
  std::vector<page::Name> names;
  std::vector<PageNumber> pages;  // one for each name
  bool within_rack = false;       // the source is a neighbour: nothing crosses the core

  // Asks the move's source for some of them. It leaves out those that have changed since.
  std::function<Task<std::vector<Crossed>>(Which)> pull;
  // Tells the source which of them now lie in a frame, so that it can vouch for their crossing.
  std::function<void(const Which&, uint64_t frame, vault::Origin)> landed;
  std::function<bool()> abandoned;
};

// Gets each page of an errand from the nearest place that has it, and puts it in the guest, the
// vault and the image. The places are this host, a neighbour, and last the source. Loop only.
class Gathering {
 public:
  struct Result {
    Which changed;  // at the source, and so not placed
    uint32_t found_on_host = 0;
    uint32_t found_in_rack = 0;
    bool disturbed = false;  // a failure may have made a page cross twice
  };

  Gathering(Supply& supply, const Errand& errand);
  Task<Result> run();

 private:
  enum class State : uint8_t { kWanted, kExpected, kPlaced, kChanged };

  Task<> take_turn();
  Task<> take_from_stock(Which which);
  Task<> claim_and_get(Which which, std::optional<Disappointment> disappointment,
                       vault::Origin origin);
  Task<Which> take_any_in_stock(Which which);
  Task<> bring(Which which, vault::Origin origin);
  Task<> pull(Which which, vault::Origin origin);
  Task<> pull_frame(Which which, vault::Origin origin);
  Task<> fetch_named(Which which, Disappointment named);
  Task<> fetch_from_anyone(Which which, const std::string& except);
  Task<proto::Fetched> fetch(std::string host, Which which, bool only_ask);
  Task<> place(Pages pages, std::optional<vault::Origin> store_as, vault::Receipts receipts = {});

  void expect(const Which& which, Supply::Stage stage);
  void settle(uint32_t i, State state);
  Which those(const Which& which, State state) const;

  Supply& supply_;
  const Errand& errand_;
  const bool sharing_;
  Which all_;
  std::vector<State> states_;
  std::vector<vault::Location> stored_at_;  // in the own log, when the turn began
  Result result_;
};

}  // namespace gangway::dedup

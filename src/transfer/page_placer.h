#pragma once

#include "transfer/destination.h"
#include "transfer/page_codec.h"

namespace gangway::transfer {

// Puts the verified pages of one offer where they belong, in two steps. write() does the heavy work
// on the thread that has just hashed them, and record() updates the loop's state.
class PagePlacer {
 public:
  PagePlacer(Destination& destination, const OfferRequest& offer)
      : destination_(destination), offer_(offer) {}

  // Writes the pages into the sink, and prepares to keep them. `origin` is absent if the session's
  // log has them already. Any thread, for different pages.
  WrittenPages write(dedup::VerifiedPages pages, std::optional<vault::Origin> origin) const;

  // Hands the pages to the keeper. If they crossed the core, with that `size`, it also tells the
  // source and the audit log. `stored_at` is for those that the log has already. Loop only.
  void record(WrittenPages& written, PulledSize size = {},
              std::vector<vault::Location> stored_at = {});

 private:
  void note_crossing(const WrittenPages& written, PulledSize size, uint64_t frame,
                     replication::DurabilityCallbacks callbacks) const;
  void acknowledge(const WrittenPages& written, uint64_t transfer, PulledSize size) const;

  Destination& destination_;
  const OfferRequest& offer_;
};

}  // namespace gangway::transfer

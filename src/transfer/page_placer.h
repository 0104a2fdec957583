#pragma once

#include "transfer/destination.h"
#include "transfer/page_codec.h"

namespace gangway::transfer {

// Puts the verified pages of one offer where they belong, in two steps. write() does the heavy work
// on the thread that has just hashed them, and record() updates the loop's state.
class PagePlacer {
 public:
  // Pages that are in the sink, and framed for the vault. Their plain bytes are no longer held.
  struct Written {
    dedup::VerifiedPages pages;
    vault::Frame::Label label;
    std::optional<vault::Frame> frame;
    std::vector<vault::Patch> patches;  // if the frame is one of patches
  };

  PagePlacer(Destination& destination, const OfferRequest& offer);

  // Writes the pages into the sink and, unless the own log has them already, makes a frame that
  // says where they came from. Any thread, for different pages.
  Written write(dedup::VerifiedPages pages, std::optional<vault::Origin> store_as) const;

  // Appends the frame, and makes its pages known to the image and the local store. If they crossed
  // the core, with that `size`, it also tells the source and the audit log. Loop only.
  void record(const Written& written, PulledSize size = {});
  // The same for pages that have no frame, since they lie at `locations` (one for each
  // fingerprint).
  void record_stored(const Written& written, std::span<const vault::Location> locations);

 private:
  Destination& destination_;
  const OfferRequest& offer_;
  const vault::LogKey key_;
};

}  // namespace gangway::transfer

#pragma once

#include "transfer/destination.h"
#include "transfer/page_codec.h"

namespace gangway::transfer {

// What the pages of one offer held when their guest was staged. Such a version is put into the sink
// before its page is pulled, so that only the blocks that differ cross. Loop only.
//
// The versions lie in the same frames as their unchanged neighbours, so they are read together with
// those. For that, the version of the offer's page `i` has the index `i` + the offer's size.
class EarlierVersions {
 public:
  EarlierVersions(Destination& destination, const OfferRequest& offer)
      : destination_(destination), offer_(offer) {}

  // Adds the versions of the `absent` pages to `to_read`, each beside its page's neighbours.
  // Returns whether there are any.
  bool add(const IndexList& absent, IndexList& to_read);
  // The offer's fingerprints, and then those of the versions.
  std::span<const page::Fingerprint> fingerprints() const {
    return both_.empty() ? offer_.fingerprints : both_;
  }
  bool is_one(uint32_t index) const { return index >= offer_.pages.size(); }
  Task<> write_those_in(const dedup::VerifiedPages& pages) const;

 private:
  Destination& destination_;
  const OfferRequest& offer_;
  std::vector<page::Fingerprint> both_;
};

}  // namespace gangway::transfer

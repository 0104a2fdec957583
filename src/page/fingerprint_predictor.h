#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "page/digest.h"
#include "proto/move.pb.h"

namespace gangway::page {

// Remembers which fingerprint usually follows which, so that a run of shared pages can be offered
// by its first fingerprint and its length.
//
// A source and a destination each have one, and learn from different offers. So the destination may
// fail to expand what the source has shortened, and must then be sent every fingerprint.
class FingerprintPredictor {
 public:
  static constexpr size_t kMaxFingerprints = 200'000;  // about 6 MiB; then it learns no new ones

  void learn(std::span<const Fingerprint> fingerprints);

  // Returns the fingerprints that must be sent, and describes the rest in `runs`.
  std::vector<Fingerprint> shorten(std::span<const Fingerprint> fingerprints,
                                   proto::FingerprintRuns& runs) const;
  // The reverse, for `count` fingerprints in all. Nothing if this end would predict other
  // fingerprints.
  std::optional<std::vector<Fingerprint>> expand(std::span<const Fingerprint> sent,
                                                 const proto::FingerprintRuns& runs,
                                                 size_t count) const;

 private:
  struct Successor {
    Fingerprint fingerprint = 0;
    bool confirmed = false;  // so one guest that has written to the page does not replace it
  };

  absl::flat_hash_map<Fingerprint, Successor> successors_;
};

}  // namespace gangway::page

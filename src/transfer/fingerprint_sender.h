#pragma once

#include "page/fingerprint_predictor.h"

namespace gangway::transfer {

// Shortens the fingerprints in one host's offers, while they are a large part of what it sends.
// Otherwise that would save less than the round trips cost when a destination cannot follow. Loop
// only.
class FingerprintSender {
 public:
  // Sets the offer's fingerprints, and its runs if they are worth it.
  void write(std::span<const page::Fingerprint> fingerprints, size_t fingerprint_bytes,
             proto::Offer& offer);
  void on_accepted(size_t pages_offered, size_t pages_pulled);

 private:
  page::FingerprintPredictor predictor_;
  double pulled_share_ = 0;  // of recent offers' pages
};

}  // namespace gangway::transfer

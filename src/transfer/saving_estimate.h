#pragma once

#include "transfer/effort_policy.h"

namespace gangway::transfer {

// Estimates what plain compression would have left of pages that came against bases. The source
// needs that for its EffortPolicy, and the report shows it. To know it takes as much CPU as all the
// rest of receiving, so only some replies are measured while bases clearly pay. A state machine
// without I/O.
class SavingEstimate {
 public:
  static constexpr size_t kMeasureOneIn = 8;

  bool should_measure() {
    const bool clearly_pays = bytes_ < (1 - 2 * EffortPolicy::kMinSaving) * plain_bytes_;
    ++replies_;
    return replies_ % kMeasureOneIn == 0 || replies_ < kMeasureOneIn || !clearly_pays;
  }
  void note(size_t bytes, size_t plain_bytes) {
    constexpr double kWeightOfPast = 0.75;
    bytes_ = kWeightOfPast * bytes_ + bytes;
    plain_bytes_ = kWeightOfPast * plain_bytes_ + plain_bytes;
  }
  // For a reply that need not be measured.
  size_t plain_bytes_for(size_t bytes) const {
    return bytes * plain_bytes_ / std::max(bytes_, 1.0);
  }

 private:
  size_t replies_ = 0;
  double bytes_ = 0;
  double plain_bytes_ = 0;
};

}  // namespace gangway::transfer

#pragma once

#include <optional>

#include "page/similarity/encoder.h"

namespace gangway::transfer {

// How hard one host works at compressing the pages that it sends. A state machine without I/O.
//
// More effort shortens a drain only while the uplink is full, and only if it saves bytes. So the
// level rises while the uplink is full, and falls the faster the more of it is idle. And once a
// stretch of pages has saved nothing, only a few pulls are used to probe whether that has changed.
class EffortPolicy {
 public:
  using Level = page::SimilarityEncoder::Level;

  // For a pull of that many pages. Nothing means plain compression, without bases.
  std::optional<Level> choose(size_t pages);

  // A reply is ready. `idle_share` is how much of the cap has lately gone unused.
  void on_reply(size_t pages, double idle_share);
  // Pages that were sent in `bytes` have arrived. Plain compression would have left `plain_bytes`.
  void on_ack(size_t bytes, size_t plain_bytes);

  // Real memory saves 6 to 10% even before there are bases. Memory with nothing to find saves 1%.
  static constexpr double kMinSaving = 0.04;

  // All in pages. journal/similarity.md has the measurements.
  static constexpr int64_t kPagesPerLevel = 8192;  // of replies at the cap, to rise by one level
  static constexpr int64_t kFirstTrial = 2048;     // that may save nothing, at first
  static constexpr int64_t kTrial = 8192;          // the same, after pages that saved something
  static constexpr int64_t kProbeRatio = 64;       // one page in so many is a probe

 private:
  int64_t effort_ = 2 * kPagesPerLevel - 1;  // plain, fast or thorough, by kPagesPerLevel each
  int64_t trial_left_ = kFirstTrial;
  int64_t until_probe_ = 0;
};

}  // namespace gangway::transfer

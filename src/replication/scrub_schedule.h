#pragma once

#include "base/units.h"

namespace gangway::replication {

// Decides when a scrubbing pass starts, and how fast it reads. docs/vault.md has the intervals
// that follow from it. No I/O.
class ScrubSchedule {
 public:
  static constexpr Duration kDelayBetweenPasses = 3s;

  // `draining`: some log here belongs to a drain that is open.
  void update(Time now, bool draining, bool gained_image);

  bool is_due(Time now) const;
  void begin_pass();
  void end_pass(Time now);
  Duration delay_after_reading(uint64_t bytes) const;

 private:
  // Where the latest image stands. A pass covers only those that were here when it began.
  enum class Newest { kScrubbed, kWaiting, kInThisPass };

  Newest newest_ = Newest::kScrubbed;
  bool draining_ = false;
  Time young_until_{};
  Time next_routine_pass_{};
};

}  // namespace gangway::replication

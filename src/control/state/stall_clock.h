#pragma once

#include <string_view>

#include "base/units.h"

namespace gangway::control {

// Measures for how long a drain has made no progress. It does no I/O.
//
// Any work stops the clock, however slow it is. But the work of a move is lost if that move is
// aborted. So the time between moves is added up too, with that of retries, and only progress that
// lasts clears that sum. Otherwise attempts that keep failing would keep a drain open for hours.
// So is the time for which an attempt has hung before it fails.
class StallClock {
 public:
  // A drain that has made no progress for this long says what it waits for, and then gives up. The
  // limit outlasts a restart of any daemon, or the replacement of a leader or a coordinator.
  static constexpr Duration kReport = 8s;
  static constexpr Duration kLimit = 2min;
  // A guest's later attempts are retries, whose work counts as wasted too. One fault must not cost
  // a large guest its move.
  static constexpr uint32_t kFreeAttempts = 2;

  enum class Moves { kNone, kOnlyRetries, kSome };  // that are open

  explicit StallClock(Time now) : ticked_at_(now), worked_at_(now), moved_at_(now) {}

  void restart(Time now) { *this = StallClock(now); }  // after progress that lasts
  void inherit(Duration stalled) {                     // from an earlier coordinator
    worked_at_ -= stalled;
    wasted_ = stalled;
  }
  void tick(Time now, Moves moves);
  void note_work(Time at);  // which may be told late
  void note_abort() { has_failed_ = true; }

  // These three are as of the last tick.
  Duration stalled_for() const;
  bool allows_retries() const { return wasted_ < kLimit; }
  bool has_run_out() const;  // never while an open move is getting further

 private:
  Time ticked_at_;
  Time worked_at_;
  Time moved_at_;  // when a move was last open
  Moves moves_ = Moves::kNone;
  Duration wasted_{};
  // Since the last work: the time that `wasted_` lacks, and whether an attempt has failed.
  Duration excused_{};
  bool has_failed_ = false;
  Duration idle_{};  // all earlier times without work in which an attempt failed
};

// Why a drain has given up: see StallClock::kLimit.
constexpr std::string_view kStalled = "the drain made no progress for 2 min";

}  // namespace gangway::control

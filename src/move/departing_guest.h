#pragma once

#include "guest/local_guest.h"
#include "move/downtime_budget.h"
#include "move/slowdown_meter.h"

namespace gangway::move {

// Throttles, pauses and resumes a move's guest at its source, and keeps the statistics of that.
// Loop only.
class DepartingGuest {
 public:
  // The arguments must outlive it. `directory` is the instance's.
  DepartingGuest(guest::LocalGuest& guest, const DowntimeBudget& budget, double max_slowdown,
                 proto::MoveStats& stats, const Path& directory)
      : guest_(guest),
        budget_(budget),
        stats_(stats),
        directory_(directory),
        slowdown_(max_slowdown, now()) {}

  // All throttles go through here, and the guest gets only as much of one as its limit on slowdown
  // allows. So repeat the call a few times a second. It lapses after two seconds at the latest.
  Task<> set_throttle(double share);
  double throttle() const { return throttle_; }  // as it was asked for
  const SlowdownMeter& slowdown() const { return slowdown_; }

  // As guest::Departure::approach_pause(). Returns whether the pause has begun.
  Task<bool> approach_pause();
  void note_may_be_paused();  // by something that failed
  void note_saved();          // the hypervisor may then know that the pause began later
  bool is_paused() const { return paused_at_.has_value(); }
  Time paused_at() const { return paused_at_.value_or(now()); }
  void record_pause();  // in the statistics, as it is so far
  // Leaves a PauseNote until resume(). For a guest that would now stay paused if this daemon died.
  void note_lasting_pause(uint64_t move) const;

  // Undoes all of this, and Departure::get_ready(). If it fails, the guest is still is_paused().
  Task<> resume();

 private:
  void note_throttle_ended();
  void record_slowdown();  // in the statistics, as it is so far

  guest::LocalGuest& guest_;
  const DowntimeBudget& budget_;
  proto::MoveStats& stats_;
  const Path& directory_;
  double throttle_ = 0;
  SlowdownMeter slowdown_;
  std::optional<Time> paused_at_;
};

}  // namespace gangway::move

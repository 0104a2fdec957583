#pragma once

#include <optional>

#include "base/units.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Forecast says how much longer a drain will take, and remembers what it has said. It is a state
// machine without I/O. journal/forecasts.md has the measurements.
//
// It is told how long the rest would take if the plan were right. How fast that figure falls is
// the drain's pace, which corrects for all that the plan got wrong: pages that compress better,
// hosts that are slower, an uplink that is shared.
class Forecast {
 public:
  // Call often while the drain runs. A drain that has been paused or planned again, or whose caps
  // have changed, must call rebase() first.
  void observe(double planned_seconds_left, Time now);
  // The drain lasts at least as long as its slowest move, however little that has left to send.
  void set_slowest_move(double seconds_left) { slowest_move_ = seconds_left; }
  void set_tail(double seconds) { tail_ = seconds; }  // from the last cold page to the end
  // The next change of the planned time says nothing of the pace.
  void rebase() { last_.reset(); }
  double seconds_left() const;  // 0 before the first observation
  double observed_seconds() const { return observed_ - stalled_; }  // up to the last progress

  // Adds the present forecast to the history, unless the last entry is too recent.
  void record(double elapsed_seconds);
  const std::vector<api::Forecast>& history() const { return history_; }

 private:
  // The plan counts for as much as this long at exactly its pace.
  static constexpr double kTrustInPlanSeconds = 2;

  std::optional<Time> last_;
  double planned_left_ = 0;
  double slowest_move_ = 0;
  double tail_ = 0;
  double observed_ = 0;  // seconds, in all
  double stalled_ = 0;   // seconds since the last progress
  // Planned seconds of work that were done, and the seconds that they took. Both fade with age.
  double done_ = kTrustInPlanSeconds;
  double took_ = kTrustInPlanSeconds;

  std::vector<api::Forecast> history_;
  double history_interval_ = 0.1;  // seconds; it doubles whenever the history is full
};

}  // namespace gangway::control

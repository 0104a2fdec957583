#pragma once

#include <deque>
#include <map>

#include "base/units.h"

namespace gangway::control {

class DrainState;

// Measures a running drain for its Forecast, and keeps its list of slow hosts. Loop only.
class Outlook {
 public:
  explicit Outlook(DrainState& state) : state_(state) {}

  void step();
  void rebase();  // as in Forecast
  // Lets later plans count on the speed that hosts have shown. Call it when all guests have gone.
  void learn() const;

  // By the plan, for what is left.
  double planned_seconds() const { return std::max(uplink_seconds_, host_seconds_); }

 private:
  void add_up_the_rest();
  double slowest_source_seconds() const;
  double time_tails();

  DrainState& state_;
  Time next_step_;
  double uplink_seconds_ = 0, host_seconds_ = 0;  // of the busiest of each
  bool has_domains_ = false;
  bool has_unheard_moves_ = false;             // at the last step
  std::optional<double> first_core_seconds_;   // 0 unless the first plan was short of cores
  std::map<std::string, Time> in_tail_since_;  // by guest
  std::deque<Duration> tails_;                 // of the latest moves
};

}  // namespace gangway::control

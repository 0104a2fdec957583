#pragma once

#include <deque>
#include <map>

#include "base/units.h"
#include "control/drain/host_load.h"

namespace gangway::control {

class ClusterView;
class DrainState;
class Survey;

struct PlannedPath {
  const std::string& source;
  const std::string& destination;
  const proto::GuestDefinition& guest;
  bool is_domain;
  double core_bytes, work;
};
HostLoad::Move load_of(const ClusterView& cluster, const Survey& survey,
                       const proto::DrainRecord& drain, const PlannedPath& path);

// Measures a running drain for its Forecast, and keeps its list of slow hosts. Loop only.
class Outlook {
 public:
  explicit Outlook(DrainState& state) : state_(state) {}

  void step();
  void rebase();  // as in Forecast
  // Lets later plans count on the speed that hosts have shown. Call it when all guests have gone.
  void learn() const;

  // These two are by the plan, for what is left.
  double planned_seconds() const { return std::max(uplink_seconds_, host_seconds_); }
  bool are_hosts_the_limit() const { return host_seconds_ > uplink_seconds_; }

 private:
  void add_up_the_rest();
  double slowest_source_seconds() const;
  double time_tails();

  DrainState& state_;
  Time next_step_;
  double uplink_seconds_ = 0, host_seconds_ = 0;  // of the busiest of each
  bool has_domains_ = false;
  std::optional<double> first_core_seconds_;   // 0 unless the first plan was short of cores
  std::map<std::string, Time> in_tail_since_;  // by guest
  std::deque<Duration> tails_;                 // of the latest moves
};

}  // namespace gangway::control

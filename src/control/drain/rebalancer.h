#pragma once

#include "control/drain/dispatcher.h"
#include "placement/rebalance.h"

namespace gangway::control {

// Keeps a slow or failing destination from setting a drain's pace. It measures the hosts by the
// progress of their moves, and sends guests to other hosts of the same rack, whether or not their
// moves have started. What has crossed the core belongs to the rack, so nothing crosses again. Loop
// only.
class Rebalancer {
 public:
  Rebalancer(DrainState& state, Dispatcher& dispatcher) : state_(state), dispatcher_(dispatcher) {}

  void step();

 private:
  struct Host {
    placement::SpeedMeter meter;
    Time observed;
  };

  double work_of(const LeavingGuest& entry) const;
  void measure();
  void time_beginnings();
  bool is_failing(const std::string& host) const { return state_.failing.contains(host, now()); }
  double speed_of(const std::string& host) const;  // 0 if it has not been measured
  std::vector<placement::Arrivals::Host> describe_hosts(const std::string& rack) const;
  void rebalance(const std::string& rack, placement::Arrivals arrivals);
  bool may_leave(const LeavingGuest& entry) const;
  bool may_go(const LeavingGuest& entry, const std::string& host, uint64_t planned_memory) const;

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  Dispatcher& dispatcher_;
  absl::flat_hash_map<std::string, Host> hosts_;
  absl::flat_hash_map<uint64_t, proto::MoveProgress> progress_;  // by move, when last measured
  absl::flat_hash_map<uint64_t, Time> waiting_since_;  // by move, for its destination to begin it
  Time measured_ = now();
  double best_speed_ = 0;  // that any host has shown
};

}  // namespace gangway::control

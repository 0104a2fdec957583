#pragma once

#include "control/fleet/cluster_view.h"
#include "control/fleet/leader_case.h"

namespace gangway::control {

// Deposes a rack's leader that seems to stall a drain, a staging or a repair. The ledger then bars
// it until those have ended. Any host can become the leader, and its neighbours cannot tell one
// that grants nothing from one whose uplink is full. A false alarm costs one election. Loop only.
//
// Only one host of a rack is barred at a time, and only while the rack has a leader that answers.
// So a bar never leaves a rack without one.
class LeaderJudge {
 public:
  explicit LeaderJudge(ClusterView& cluster) : cluster_(cluster) {}

  // Before a step, for each drain that has stalled for LeaderCase::kPatience.
  void note_stall(Duration stalled_for, const Names& racks);  // which all have work to do
  // Likewise, for a rack in which an image lacks a replica. Its leader may be hiding a host.
  void note_repair(const std::string& rack) { repairing_.insert(rack); }
  void step(bool has_work);  // whether a drain is open, or a staging is at work

 private:
  struct Rack {
    LeaderCase facts;
    Time repaired_at = now();  // when it last needed no repair
    SoleTask deposing, lifting;
  };

  Task<> depose(std::string rack, LeaderCase::Charge charge);
  Task<std::vector<net::ConnectionPtr>> dial(Names hosts);
  Task<> bar(std::string rack, std::string host, std::vector<net::ConnectionPtr> neighbours);
  Task<> lift_bar(std::string rack);

  ClusterView& cluster_;
  std::map<std::string, Rack> racks_;
  Duration longest_stall_{};
  Names repairing_;
  std::map<std::string, Duration> stalled_orders_;  // by the racks that they leave or enter
};

}  // namespace gangway::control

#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Finds the domains that go down during a drain, with a host at either end or in their moves, and
// those of which nobody knows, since their new hosts have fallen silent. Loop only.
class Losses {
 public:
  Losses(ClusterView& cluster, const proto::DrainRecord& drain)
      : cluster_(cluster), drain_(drain) {}

  // Asks the hosts that have taken the drain's domains whether they are still there. A host that
  // has just lost power counts as live for some seconds.
  Task<> ask_destinations();
  void forget_answers() { answered_.clear(); }
  std::string awaited_destination() const;  // it completes "it waits for"; empty if there is none

  void add_to(api::Drain& progress) const;

 private:
  std::vector<const proto::MoveRecord*> arrivals() const;
  bool is_silent(const std::string& host) const;

  ClusterView& cluster_;
  const proto::DrainRecord& drain_;
  std::map<std::string, bool> answered_;  // by the hosts that have been asked
};

}  // namespace gangway::control

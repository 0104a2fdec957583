#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Whether the guest's group would have it shut down, rather than let it stay on a drained host.
bool may_be_shut_down(const ClusterView& cluster, const std::string& guest);

// Asks the domains that a drain would leave behind to shut down, if all of them allow that. It
// forces none, and starts none again. Loop only.
class Shutdowns {
 public:
  explicit Shutdowns(DrainState& state) : state_(state) {}

  // For a drain that has nothing else to wait for. Returns whether it is to wait for a shutdown.
  bool step();
  void add_to(api::Drain& summary) const;

 private:
  Task<> ask(std::string guest, std::string refusal);

  DrainState& state_;
  std::map<std::string, Time> awaited_until_;  // by guest
};

}  // namespace gangway::control

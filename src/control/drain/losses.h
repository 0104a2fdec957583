#pragma once

#include "control/cluster_view.h"
#include "proto/api.pb.h"

namespace gangway::control {

class DrainState;

// Finds the domains that go down during a drain, with a host at either end or in their moves. A
// host that has lost its domains is as empty as one that they have left, so nothing else tells the
// two apart. See proto/roster.proto. Loop only.
class Losses {
 public:
  explicit Losses(DrainState& state) : state_(state) {}

  void step(const Changes& changes);
  void add_to(api::Drain& progress) const;

 private:
  proto::Roster load(const std::string& host) const;
  void look_at(const std::string& host);
  Task<> store();

  DrainState& state_;
  std::map<std::string, proto::Roster> rosters_;  // by host
  Names sources_;
  Names unstored_;
  SoleTask storing_;
};

// The drain's id, from the name of a record in Records::rosters.
inline std::string drain_of_roster(const std::string& name) {
  return name.substr(0, name.find('.'));
}

}  // namespace gangway::control

#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Holds a domain back while its source and its destination read their copies of a base image
// or a medium. A move compares those too, but cannot wait for a large one. Loop only.
class CopyGate {
 public:
  explicit CopyGate(DrainState& state) : state_(state) {}

  // If not, and that host is its destination, the next step asks the two.
  bool lets_pass(const LeavingGuest& entry, const std::string& host);
  void step();

 private:
  using Pass = std::pair<std::string, uint32_t>;  // a destination, and how many attempts had failed

  Task<> ask_hosts(Names guests);

  DrainState& state_;
  SoleTask asking_;
  Names held_;
  std::map<std::string, Pass> passed_;   // by guest
  std::map<std::string, int> furthest_;  // by reading, in percent
};

}  // namespace gangway::control

#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Holds a domain back while its source and its destination read their copies of an image of its
// next boot. A move compares those too, but cannot wait for a large one. Loop only.
class CopyGate {
 public:
  explicit CopyGate(DrainState& state) : state_(state) {}

  // If not, and that host is its destination, the next step asks the two.
  bool lets_pass(const LeavingGuest& entry, const std::string& host);
  void step();

 private:
  Task<> ask_hosts(Names guests);

  DrainState& state_;
  SoleTask asking_;
  Names held_;
  std::map<std::string, std::string> passed_;  // by guest: the destination
  std::map<std::string, int> furthest_;        // by reading, in percent
};

}  // namespace gangway::control

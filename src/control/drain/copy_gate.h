#pragma once

#include "control/drain/drain_state.h"
#include "control/plan/copy_comparison.h"

namespace gangway::control {

// Holds a domain back while its source and its destination read their copies of a base image
// or a medium. A move compares those too, but cannot wait for a large one. Loop only.
class CopyGate {
 public:
  explicit CopyGate(DrainState& state) : state_(state) {}

  // Whether it may be ordered to that host. If not, the next step asks its source and one such
  // host: its destination if that is among them. Any other host is asked only once.
  bool lets_pass(const LeavingGuest& entry, const std::string& host);
  bool has_yet_to_ask(const LeavingGuest& entry, const std::string& host) const;
  // Whether it may be given that host in place of its destination. A redirect cannot wait.
  bool lets_divert(const LeavingGuest& entry, const std::string& host) const;
  void step();

 private:
  using Question = std::tuple<std::string, std::string, uint32_t>;  // a guest, a host, an attempt
  using Held = std::map<std::string, std::string>;                  // a host for each guest

  static Question question(const LeavingGuest& entry, const std::string& host) {
    return {entry.name, host, entry.retry.attempts};
  }
  Comparing comparing_for(const LeavingGuest& entry) const;
  bool applies_to(const LeavingGuest& entry) const;
  Task<> ask_hosts(Held held);

  DrainState& state_;
  SoleTask asking_;
  Held held_;
  std::set<Question> asked_, passed_;
  std::map<std::string, int> furthest_;  // by reading, in percent
};

}  // namespace gangway::control

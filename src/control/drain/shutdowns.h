#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Asks the domains that a drain would leave behind to shut down. All of them must allow that, each
// must have a lasting obstacle, and the drain must be safe without them. It forces none, and starts
// none again. Loop only.
class Shutdowns {
 public:
  explicit Shutdowns(DrainState& state) : state_(state) {}

  // For a drain that has nothing else to wait for. Returns whether it is to wait for a shutdown.
  bool step();
  void add_to(api::Drain& summary) const;

 private:
  enum class Phase { kUndecided, kDeciding, kDecided };

  Names staying() const;
  Task<> decide(Names guests);
  Task<std::string> why_in_vain(Names guests);
  Task<> press_button(std::string guest);
  Task<> ask_host_of(std::string guest, bool only_checks);
  Task<> log(std::string kind, std::string guest, std::string text);

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  Phase phase_ = Phase::kUndecided;
  Names judged_;  // the guests that the phase is about
  std::optional<Time> in_vain_since_;
  std::map<std::string, Time> awaited_until_;  // by guest
};

}  // namespace gangway::control

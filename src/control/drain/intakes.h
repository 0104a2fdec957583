#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Adds up what a drain's plan sends to each host, for proto::Intake. Loop only.
class Intakes {
 public:
  proto::Intake of(const DrainState& state, const std::string& host);

 private:
  // With their destinations. Those that have moved stay listed, though the drain forgets that.
  std::map<std::string, std::pair<std::string, proto::Intake>> by_guest_;
  std::map<std::string, proto::Intake> by_host_;
  Time next_sum_;
};

}  // namespace gangway::control

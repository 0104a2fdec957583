#pragma once

#include "control/drain/definitions.h"
#include "control/drain/drain_state.h"
#include "control/drain/shutdowns.h"
#include "control/safety/safety.h"
#include "control/safety/sightings.h"

namespace gangway::control {

// Ends a drain once nothing is left to wait for, and writes its result and summary. Loop only.
class Closer {
 public:
  explicit Closer(DrainState& state) : state_(state) {}
  void step();

 private:
  bool has_all_stats() const;             // that may still be expected
  bool are_ends_settled() const;          // those of its domains' moves that are live
  bool is_empty() const;                  // by the ledger and the inventory
  Task<SafetyEvidence> wait_for_hosts();  // returns why it is not empty
  Task<> close();

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  Shutdowns shutdowns_{state_};
  Definitions definitions_{state_};
  Sightings sightings_;                 // by the last of wait_for_hosts()
  std::optional<Time> refusing_since_;  // with nothing else left to wait for
};

}  // namespace gangway::control

#pragma once

#include "control/coordinator.h"
#include "control/reconciler.h"
#include "proto/roll.pb.h"

namespace gangway::control {

inline bool is_open(const api::Roll& roll) { return roll.state() <= api::Roll::STOPPED; }

// Whether the administrator's command may be switching the rack off at this moment.
inline bool may_be_running(const api::Roll::Rack& rack) {
  return rack.step() == api::Roll::Rack::RUNNING && rack.failure().empty();
}

// Throws Error::kNotFound.
const api::Roll& stored_roll(const Records& records, const std::string& id);

// Changes one stored roll, for the length of one request. proto/roll.proto has the steps. Each call
// throws Error::kUnknown if another request has changed the roll meanwhile. Loop only.
class Roller {
 public:
  Roller(Coordinator& coordinator, const std::string& id, std::string actor);

  Task<> take_over(api::RollRequest request);
  Task<> advance(api::AdvanceRoll request);
  Task<> cancel();
  const api::Roll& roll() const { return roll_; }

 private:
  using Rack = api::Roll::Rack;

  Task<> start_next_racks();
  Task<> stage_ahead(const api::AdvanceRoll& request);
  Task<std::string> why_window_is_missed(api::DrainRequest next);
  Task<> note_outcome(api::AdvanceRoll::Outcome outcome);
  Task<> follow_drain(Rack& rack);
  Task<> start_drain(Rack& rack);
  Task<> await_hosts(Rack& rack);
  Task<> reopen(Rack& rack);
  Task<> allow_command(Rack& rack);
  Task<bool> is_safe(Rack& rack);

  api::DrainRequest drain_request() const;
  Rack& rack_named(const std::string& name);
  Task<> enter(Rack& rack, Rack::Step step, std::string text = "");
  Task<> wait_or_stop(Rack& rack, Duration patience, api::Roll::Cause cause, std::string reason);
  Task<> stop(Rack& rack, api::Roll::Cause cause, std::string reason);
  Task<> save(std::string subject, std::string text,
              Names cordons = {});  // no event without a text

  Coordinator& coordinator_;
  const std::shared_ptr<Reconciler> reconciler_ = coordinator_.reconciler();
  ClusterView& cluster_ = reconciler_->cluster;
  const std::string actor_;
  api::Roll roll_;
  std::string stored_ = roll_.SerializeAsString();
};

}  // namespace gangway::control

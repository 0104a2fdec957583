#pragma once

#include "control/coordinator/coordinator.h"
#include "control/coordinator/reconciler.h"
#include "control/state/places.h"
#include "proto/roll.pb.h"

namespace gangway::control {

// Throws Error::kNotFound.
const api::Roll& stored_roll(const Records& records, const std::string& id);

// Changes one stored roll, for the length of one request. proto/roll.proto has the steps. Each call
// throws Error::kUnknown if another request has changed the roll meanwhile. Loop only.
class Roller {
 public:
  Roller(Coordinator& coordinator, const std::string& id, std::string actor);

  Task<> take_over(api::RollRequest request);
  Task<> advance(api::AdvanceRoll request);
  Task<> cancel(bool has_ended = false);  // as in api::CancelRoll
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
  Task<> leave_out(Rack& rack);
  Task<> allow_command(Rack& rack);
  Task<bool> is_safe(Rack& rack);

  Rack& rack_named(const std::string& name);
  Task<> enter(Rack& rack, Rack::Step step, std::string text = "");
  Task<> wait_or_stop(Rack& rack, Duration patience, api::Roll::Cause cause, std::string reason);
  Task<> stop(Rack& rack, api::Roll::Cause cause, std::string reason);
  // There is no event without a text. `stage_more` adds to the same transaction, before the
  // roll's holds follow its steps.
  using StageMore = std::function<void(etcd::Transaction&)>;
  Task<> save(std::string subject, std::string text) {
    return save_with(std::move(subject), std::move(text), nullptr);
  }
  Task<> save_with(std::string subject, std::string text, StageMore stage_more);
  void check_unchanged() const;
  Holder holder() const { return {roll_.started_by(), roll_.id()}; }
  void stage_hold(etcd::Transaction& to, const Rack& rack, bool former_owner_is_done = false) const;

  Coordinator& coordinator_;
  const std::shared_ptr<Reconciler> reconciler_ = coordinator_.reconciler();
  ClusterView& cluster_ = reconciler_->cluster;
  const std::string actor_;
  api::Roll roll_;
  std::string stored_ = roll_.SerializeAsString();
};

}  // namespace gangway::control

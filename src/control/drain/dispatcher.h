#pragma once

#include "control/drain/copy_gate.h"
#include "control/drain/intakes.h"
#include "control/drain/replanner.h"

namespace gangway::control {

// Turns the scheduler's decisions for one drain into orders, and withdraws the orders that can no
// longer be carried out. It knows the rules that forbid a move, and none that prefer one. Loop
// only.
class Dispatcher {
 public:
  Dispatcher(DrainState& state, Replanner& replanner) : state_(state), replanner_(replanner) {}

  void step();
  DrainState& state() { return state_; }

  // For the scheduler. `host` is the guest's destination, or another host of that rack. An earlier
  // start or diversion may have ruled this one out, and nothing is done then.
  bool may_start(const LeavingGuest& entry, const std::string& host);
  bool is_being_asked(const LeavingGuest& entry, const std::string& host) const;
  bool start(LeavingGuest& entry, const std::string& host);
  bool may_divert(const LeavingGuest& entry, const std::string& host) const;
  void divert(LeavingGuest& entry, const std::string& host);  // an open move is redirected

  // The racks at both ends of the moves that wait only for their leaders, or for the scheduler.
  Names racks_with_moves_due() const;
  void withdraw_all();
  void add_specs(std::map<std::string, RackSpec>& specs) const;
  // Whether an order may still be carried out that was given before its group's rules changed.
  bool may_act_on_old_rules() const;

 private:
  bool has_old_rules(const LeavingGuest& entry) const;
  using Source = DrainState::Source;

  void prune_queue(Source& source);
  bool is_due(const LeavingGuest& entry, const std::string& host) const;
  bool is_possible(const LeavingGuest& entry, const std::string& host) const;
  bool may_have_order(const LeavingGuest& entry, const std::string& host) const;
  bool is_its_turn(const LeavingGuest& entry) const;
  bool awaits_its_last_host(const LeavingGuest& entry) const;
  bool awaits_calm(const LeavingGuest& entry, const std::string& host) const;
  bool has_room(const LeavingGuest& entry, const std::string& host) const;
  bool suits(const LeavingGuest& entry, const std::string& host) const;
  uint32_t copies_of(const LeavingGuest& entry) const {  // a domain's pages have no mirror
    return entry.is_domain ? 1 : state_.record.gang().copies();
  }
  double disk_bytes(const LeavingGuest& entry) const;
  ClusterView::Reservation reserve_disks(const LeavingGuest& entry, const std::string& host);
  proto::MoveOrder make_order(const LeavingGuest& entry, const std::string& host) const;
  void withdraw(LeavingGuest& entry);

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  Replanner& replanner_;
  mutable Intakes intakes_;
  mutable CopyGate copies_{state_};
  const LeavingGuest* solo_ = nullptr;  // the last guest that was retried alone
  int idle_steps_ = 0;  // at 2, the scheduler has had its chance and has started nothing
  // Since the last step.
  bool was_crowded_out_ = false;           // a guest's planned host no longer had the room
  std::optional<int64_t> unplanned_rank_;  // the highest of the guests that await a plan
  bool has_ordered_ = false;
};

}  // namespace gangway::control

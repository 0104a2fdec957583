#pragma once

#include "control/drain/copy_gate.h"
#include "control/drain/intakes.h"
#include "control/drain/replanner.h"

namespace gangway::control {

// Turns a drain's plan into orders, a few at a time for each source rack, and withdraws the orders
// that can no longer be carried out. Loop only.
class Dispatcher {
 public:
  Dispatcher(DrainState& state, Replanner& replanner) : state_(state), replanner_(replanner) {}

  void step();
  // Changes a guest's destination to another host of the same rack that has the memory for it. An
  // open move is redirected. Returns false if that cannot be done now.
  bool send_to(LeavingGuest& entry, const std::string& host);
  void withdraw_all();
  void add_specs(std::map<std::string, RackSpec>& specs) const;
  // Whether an order may still be carried out that was given before its group's rules changed.
  bool may_act_on_old_rules() const;

 private:
  bool has_old_rules(const LeavingGuest& entry) const;
  using Source = DrainState::Source;

  void prune_queue(const std::string& rack, Source& source);
  void give_orders(Source& source, size_t max);
  void consider_solo_retry();
  bool have_cores_for(const LeavingGuest& entry) const;
  void take_slot(LeavingGuest& entry);
  bool is_due(const LeavingGuest& entry) const;
  bool is_possible(const LeavingGuest& entry, const std::string& host) const;
  bool order(LeavingGuest& entry);  // false if its destination no longer has the room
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
};

}  // namespace gangway::control

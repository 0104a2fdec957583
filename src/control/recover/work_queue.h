#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// A queue of guests to reconcile. Each guest has its own due time, and is handled by one task at a
// time. Loop only.
class WorkQueue {
 public:
  // Reconciles one guest, and returns the delay until the next time, if there is to be one. It may
  // call write().
  using Reconcile = std::function<std::optional<Duration>(const std::string& guest)>;

  WorkQueue(ClusterView& cluster, Reconcile reconcile)
      : cluster_(cluster), reconcile_(std::move(reconcile)) {}

  void add(const std::string& guest, Duration after = {});
  void step();  // does a bounded part of what is due

  // Changes the record of the guest that is being reconciled, unless it has changed meanwhile.
  // Afterwards, whatever the outcome, the guest is reconciled again. `room` is released once the
  // outcome is known, or the record has changed.
  void write(const std::string& guest, ledger::Effect effect, std::optional<Event> event = {},
             ClusterView::Reservation room = {});

  Names pending() const;  // every guest that is to be looked at, or is being written

 private:
  ClusterView& cluster_;
  const Reconcile reconcile_;
  std::map<std::string, Time> due_;
  std::set<std::pair<Time, std::string>> by_time_;
  struct Write {
    etcd::Revision revision;  // of the record that it changes
    std::weak_ptr<ClusterView::Reservation> held;
  };
  std::map<std::string, Write> writing_;
};

}  // namespace gangway::control

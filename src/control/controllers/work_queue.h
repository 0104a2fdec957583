#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Guests that need looking at, each at a time of its own and by one task at a time. Loop only.
class WorkQueue {
 public:
  // Looks at one guest, and says when to look again, if at all. It may call write().
  using Reconcile = std::function<std::optional<Duration>(const std::string& guest)>;

  WorkQueue(ClusterView& cluster, Reconcile reconcile)
      : cluster_(cluster), reconcile_(std::move(reconcile)) {}

  void add(const std::string& guest, Duration after = {});
  void step();  // does a bounded part of what is due

  // Changes the record of the guest being looked at, if it is still as it is now. Afterwards,
  // whatever the outcome, the guest is looked at again and `held` is let go.
  void write(const std::string& guest, ledger::Effect effect, std::optional<Event> event = {},
             ClusterView::Reservation held = {});

  Names pending() const;  // every guest that is to be looked at, or is being written

 private:
  ClusterView& cluster_;
  const Reconcile reconcile_;
  std::map<std::string, Time> due_;
  std::set<std::pair<Time, std::string>> by_time_;
  Names writing_;
};

}  // namespace gangway::control

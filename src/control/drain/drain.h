#pragma once

#include "control/drain/closer.h"
#include "control/drain/dispatcher.h"
#include "control/drain/progress.h"
#include "control/drain/watchdog.h"
#include "control/drain/withdrawals.h"

namespace gangway::control {

// Carries out one open drain. Each step follows the ledger, plans, and closes the drain if it is
// done or has stalled. The scheduler starts its moves. Loop only.
class Drain : public std::enable_shared_from_this<Drain> {
 public:
  Drain(ClusterView& cluster, const proto::DrainRecord& record,
        std::function<OtherDrains()> others);

  void step(const Changes& changes);
  void add_specs(std::map<std::string, RackSpec>& specs) const;
  void add_reservations(OtherDrains& others) const;
  void reclaim_space() const;  // once it has finished
  // A drain that has finished has none. One whose record is unreadable may go on when it is
  // repaired.
  void withdraw_orders() { dispatcher_.withdraw_all(); }

  api::Drain progress(const proto::DrainRecord& current) const {
    return progress_of(state_, current);
  }
  Duration stalled_for() const {
    return state_.record.state() == proto::DrainRecord::RUNNING ? state_.stall.stalled_for() : 0s;
  }
  Dispatcher& dispatcher() { return dispatcher_; }
  const Watchdog& watchdog() const { return watchdog_; }
  bool may_act_on_old_rules() const { return dispatcher_.may_act_on_old_rules(); }
  bool includes(const std::string& guest) const { return state_.guests.contains(guest); }

 private:
  void start_task(std::string what, std::function<Task<>()> body);

  DrainState state_;
  Replanner replanner_;
  Dispatcher dispatcher_{state_, replanner_};
  Watchdog watchdog_{state_};
  Closer closer_{state_};
  Withdrawals withdrawals_{state_.cluster.records, state_.id()};
};

}  // namespace gangway::control

#pragma once

#include "control/controllers/restart_gate.h"
#include "control/controllers/work_queue.h"
#include "ledger/rules/restarts.h"

namespace gangway::control {

// Keeps every guest runnable (promise 3). It restarts the guests whose process or host has died,
// reminds owners to do what their records ask, and aborts the moves that cannot finish. Loop only.
class Recovery {
 public:
  // Names the open drain that a guest belongs to, or nothing.
  using DrainOf = std::function<std::string(const std::string& guest)>;

  Recovery(ClusterView& cluster, Fencing& fencing, DrainOf drain_of)
      : cluster_(cluster), fencing_(fencing), drain_of_(std::move(drain_of)) {}

  // `affected` are the guests that changed, and those of the hosts that did.
  void step(const Changes& changes, const std::vector<const std::string*>& affected);

  // An administrator's word that a guest that is down runs on no silent host, and may leave its
  // own.
  // An image that only silent hosts have is given up.
  Task<> insist(std::string name, std::string actor);

 private:
  using Again = std::optional<Duration>;
  struct Case {
    uint32_t restarts = 0;  // in quick succession
    Time restarted;
    std::optional<Time> stuck_since;
    std::optional<Time> unstarted_since;  // its open move is not among its leader's
    etcd::Revision reminded_revision = 0;
    Time reminded_at;
    std::optional<Time> stopped_since;  // hosts' answers from before that do not count
    std::optional<Time> claimed_since;  // two hosts say that they run it
    bool awaits_store = false;
    std::string insisted_by;
    Time insisted_until = Time::min();
  };

  bool is_healthy(const proto::GuestRecord& guest) const;
  Again reconcile(const std::string& name);
  Again check_move(const std::string& name, const proto::GuestRecord& guest);
  Again remind_owner(const std::string& name, const proto::GuestRecord& guest);
  Again check_second_copy(const std::string& name, const proto::GuestRecord& guest);
  Again restart(const std::string& name, const proto::GuestRecord& guest);
  Again await_new_host(const std::string& name, const proto::GuestRecord& guest);
  bool log_outcome(const std::string& name, const proto::GuestRecord& guest);
  bool leave_to_others(const std::string& name, const proto::GuestRecord& guest,
                       const std::string& cause);
  Again wait_for(const std::string& name, const proto::GuestRecord& guest, const std::string& what);
  Again wait_for_trusted_store(const std::string& name);

  ClusterView& cluster_;
  Fencing& fencing_;
  const DrainOf drain_of_;
  DomainSearch search_{cluster_};
  RestartGate gate_{cluster_, fencing_, search_};
  WorkQueue queue_{cluster_, [this](const std::string& name) { return reconcile(name); }};
  std::map<std::string, Case> cases_;
};

}  // namespace gangway::control

#pragma once

#include "control/controllers/fencing.h"
#include "control/controllers/work_queue.h"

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

  // Where to start a guest whose old instance cannot run; empty if there is no room.
  std::string choose_host(const proto::GuestRecord& guest, ledger::Start start,
                          bool even_cordoned) const;

 private:
  using Again = std::optional<Duration>;
  struct Case {
    uint32_t restarts = 0;  // in quick succession
    Time restarted;
    std::optional<Time> stuck_since;
    std::optional<Time> unstarted_since;  // its open move is not among its leader's
    etcd::Revision reminded_revision = 0;
    Time reminded_at;
  };

  bool is_healthy(const proto::GuestRecord& guest) const;
  Again reconcile(const std::string& name);
  Again check_move(const std::string& name, const proto::GuestRecord& guest);
  Again remind_owner(const std::string& name, const proto::GuestRecord& guest);
  Again restart(const std::string& name, const proto::GuestRecord& guest, const std::string& cause);
  bool leave_to_others(const std::string& name, const proto::GuestRecord& guest,
                       const std::string& cause);
  Again wait_for(const std::string& name, const std::string& what);

  ClusterView& cluster_;
  Fencing& fencing_;
  const DrainOf drain_of_;
  WorkQueue queue_{cluster_, [this](const std::string& name) { return reconcile(name); }};
  std::map<std::string, Case> cases_;
};

}  // namespace gangway::control

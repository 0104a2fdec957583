#pragma once

#include "control/recover/work_queue.h"
#include "ledger/rules/restarts.h"

namespace gangway::control {

// Keeps every guest runnable (promise 3). It restarts the emulated guests whose process or host has
// died, reminds owners to do what their records ask, and aborts the moves that cannot finish. It
// never starts a domain. Loop only.
class Recovery {
 public:
  // Names the open drain that a guest belongs to, or nothing.
  using DrainOf = std::function<std::string(const std::string& guest)>;

  Recovery(ClusterView& cluster, DrainOf drain_of)
      : cluster_(cluster), drain_of_(std::move(drain_of)) {}

  // `affected` are the guests that changed, and those of the hosts that did.
  void step(const Changes& changes, const std::vector<const std::string*>& affected);

  // An administrator's word that a guest that is down runs on no silent host. It counts until the
  // guest runs. An image that only silent hosts have is given up.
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
    bool awaits_store = false;
    std::string insisted_by;
    std::vector<std::string> failed_on;  // as in the record, which has room for only the last few
  };

  bool is_healthy(const proto::GuestRecord& guest) const;
  Again reconcile(const std::string& name);
  Again check_move(const std::string& name, const proto::GuestRecord& guest);
  Again remind_owner(const std::string& name, const proto::GuestRecord& guest);
  Again restart(const std::string& name, const proto::GuestRecord& guest);
  bool log_outcome(const std::string& name, const proto::GuestRecord& guest);
  Again wait_for(const std::string& name, const proto::GuestRecord& guest, const std::string& what);
  Again wait_for_trusted_store(const std::string& name);

  ClusterView& cluster_;
  const DrainOf drain_of_;
  WorkQueue queue_{cluster_, [this](const std::string& name) { return reconcile(name); }};
  std::map<std::string, Case> cases_;
};

}  // namespace gangway::control

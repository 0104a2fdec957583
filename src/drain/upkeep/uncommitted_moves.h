#pragma once

#include "drain/upkeep/chores.h"
#include "drain/upkeep/fencing.h"

namespace gangway::drain {

// Ends the moves that have been handed over but not committed (ledger/uncommitted.h), when one of
// their two hosts has failed. Without a failure the hosts commit a move by themselves. Loop only.
class UncommittedMoves {
 public:
  UncommittedMoves(Cluster& cluster, Fencing& fencing);

  void step(const Changes& changes);

 private:
  std::optional<Duration> reconcile(const std::string& name);
  bool is_long_away(const std::string& host) const;

  Cluster& cluster_;
  Fencing& fencing_;
  Chores chores_;
};

// What the guest's uncommitted move is waiting for, in words for an administrator.
std::string awaited_by_commit(const Cluster& cluster, const proto::GuestRecord& guest);

// Whether the guest's uncommitted move has waited for so long that a drain ends without it, as not
// safe to switch off. The move goes on waiting.
bool is_commit_overdue(const Cluster& cluster, const proto::GuestRecord& guest,
                       const proto::DrainRecord& drain);

}  // namespace gangway::drain

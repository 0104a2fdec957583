#pragma once

#include "control/recover/work_queue.h"

namespace gangway::control {

// Ends the moves that have been handed over but not committed (ledger/rules/uncommitted.h), when
// one of their two hosts has failed. Without a failure the hosts commit a move by themselves. Loop
// only.
class UncommittedMoves {
 public:
  explicit UncommittedMoves(ClusterView& cluster) : cluster_(cluster) {}

  void step(const Changes& changes);

 private:
  std::optional<Duration> reconcile(const std::string& name);
  void reconcile_domain(const std::string& name, const proto::GuestRecord& guest);
  bool must_skip_check(const std::string& name, const proto::GuestRecord& guest);
  bool is_long_unreachable(const std::string& host) const;
  bool has_check_stalled(const std::string& guest, const std::string& source);

  struct Source {
    Time worked_at;  // by its own word
    Time first_asked = Time::max();
    Time next_question;
  };

  ClusterView& cluster_;
  std::map<std::string, Source> sources_;  // of the checks that have taken long
  WorkQueue queue_{cluster_, [this](const std::string& name) { return reconcile(name); }};
};

// What the guest's uncommitted move is waiting for, in words for an administrator.
std::string awaited_by_commit(const ClusterView& cluster, const proto::GuestRecord& guest);
std::string describe_uncommitted(const ClusterView& cluster, const proto::GuestRecord& guest);

// Whether the guest's uncommitted move has the hosts and the disk space that its commit needs.
bool can_commit(const ClusterView& cluster, const proto::GuestRecord& guest);

// Whether a drain that is cancelled or has stalled ends without waiting for the guest's uncommitted
// move, as not safe to switch off. The move goes on waiting.
bool is_commit_overdue(const ClusterView& cluster, const proto::GuestRecord& guest,
                       const proto::DrainRecord& drain);

}  // namespace gangway::control

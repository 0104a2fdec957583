#pragma once

#include "control/controllers/domain_search.h"
#include "control/controllers/fencing.h"

namespace gangway::control {

// After `store accept`, the hosts say which of their guests the store has no true record of. This
// returns what such a guest waits for, or "". Nothing may raise its epoch meanwhile: the host that
// runs it would take the record for a newer one, and end the guest.
std::string awaited_after_new_store(const ClusterView& cluster, Fencing& fencing,
                                    const proto::GuestRecord& guest, bool is_insisted = false);

// Decides whether a guest that is STOPPED may be started, and where. Every restart passes here.
//
// STOPPED says only that the instance in the record has ended. Others may have started or migrated
// a domain, and a store from a backup does not know where a guest has gone since. So a host's
// silence never counts as "it does not run here". Loop only.
class RestartGate {
 public:
  RestartGate(ClusterView& cluster, Fencing& fencing, DomainSearch& search)
      : cluster_(cluster), fencing_(fencing), search_(search) {}

  // The two texts complete "it waits for".
  struct Verdict {
    bool is_asking = false;        // nothing is known yet
    std::string awaited;           // before it may start anywhere
    std::string awaited_to_leave;  // before it may start on another host than its own
    bool may_stay = true;          // it may start on its own host
  };
  // Only what the hosts have said since `stopped_since` counts. `is_insisted`: an administrator
  // vouches for the silent hosts, and lets the guest leave its own.
  Verdict judge(const proto::GuestRecord& guest, Time stopped_since, bool is_insisted);

 private:
  std::string awaited_of_unknown_hosts(const proto::GuestRecord& guest) const;
  std::string awaited_of_unlisted(const proto::GuestRecord& guest,
                                  const DomainSearch::Result& found);
  std::string awaited_of_silent(const proto::GuestRecord& guest, const Names& answered);
  std::string why_only_at_home(const proto::GuestRecord& guest);

  ClusterView& cluster_;
  Fencing& fencing_;
  DomainSearch& search_;
};

}  // namespace gangway::control

// Finds out whether others have migrated a domain on from a move's destination, which is now off.
// Loop only.
#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// The hosts, other than the ends of its uncommitted move, that may have the domain. A host that is
// off is among them: it keeps its definitions, and may start them when it returns.
Names hosts_that_may_have(const ClusterView& cluster, const proto::GuestRecord& guest);

// Asks all hosts, in rounds. They answer at different times, so a domain that is being migrated may
// be in no list. A round therefore counts only if no host has had the domain since the round began.
class DomainSearch {
 public:
  // Whether there was a moment at which no third host had the domain. This does not wait, but
  // begins another round if that is due.
  bool is_nowhere(ClusterView& cluster, const proto::GuestRecord& guest);

 private:
  std::optional<Time> round_began_;
};

}  // namespace gangway::control

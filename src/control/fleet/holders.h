// Who else has a domain? Loop only.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// A host that has the domain only behind a move file, and does not run it, is only in `fenced`.
struct Holders {
  Names running;    // or others have paused it, or are starting it
  Names startable;  // it is shut off there
  // Hosts answer at different times, so a domain that is being migrated may be in no list. These
  // have had it since the first was asked.
  Names just_left;
  Names silent;    // also those whose answer has failed
  Names last_ran;  // only in LastSeen: those of them that ran it when they last answered
  Names off;       // they keep their definitions, and may start them when they return
  std::map<std::string, uint64_t> fenced;  // by host: the move. The two functions ignore it

  Names all() const;
  Holders without(const Names& hosts) const;
};

const proto::Inventory::Fence* fence_of(const Listing& listing,
                                        const std::string& uuid);  // or null

// After a restore, hosts may be silent that the store does not know. One name stands for them all.
Names unknown_hosts(const ClusterView& cluster);

Names fleet_of(const ClusterView& cluster);           // every host that may have a domain
Task<HostSurvey> survey_fleet(ClusterView& cluster);  // asks those
Holders holders_of(const std::string& uuid, const HostSurvey& survey);
// Those of the fenced hosts that have won their moves, and so may yet start the domain.
Names fenced_keepers(const ClusterView& cluster, const Holders& holders);

// As holders_of(), by the cached lists. That is only for advice, and for a reason to wait.
class LastSeen {
 public:
  explicit LastSeen(const ClusterView& cluster)
      : cluster_(cluster) {}  // it must not outlast a step
  Holders holders_of(const std::string& uuid);

 private:
  const ClusterView& cluster_;
  std::optional<Holders> unheard_;
};

}  // namespace gangway::control

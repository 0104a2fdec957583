#include "control/fleet/silence.h"

#include "base/lists.h"
#include "net/silence.h"

namespace gangway::control {

// An end that outlives the other's daemon or boot needs no help: its connection is reset.
std::string why_not_outwaited(const ClusterView& cluster, const proto::GuestRecord& moving) {
  const Duration patience = net::kOutwaitedTimeouts * cluster.network.failure_timeout();
  for (const std::string& host : {moving.owner(), moving.move().destination()}) {
    if (!cluster.racks.unreachable(host)) continue;
    if (cluster.fencing.is_known_off(host) || now() >= cluster.racks.health(host).since + patience)
      return host + " is unreachable";
  }
  return "";
}

void announce_silent_sources(const ClusterView& cluster, std::map<std::string, RackSpec>& specs) {
  for (const std::string& name : cluster.records.moving()) {
    const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
    if (!cluster.racks.unreachable(guest.owner())) continue;
    const auto spec = specs.find(cluster.records.rack_of(guest.move().destination()));
    if (spec == specs.end()) continue;
    for (proto::Gang& gang : spec->second.gangs) {
      if (gang.id() == guest.move().gang() && !has(gang.silent_sources(), guest.owner()))
        gang.add_silent_sources(guest.owner());
    }
  }
}

}  // namespace gangway::control

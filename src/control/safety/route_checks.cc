#include "control/safety/route_checks.h"

#include "control/safety/safety.h"
#include "control/state/routes.h"

namespace gangway::control {

// A coordinator that has not heard from a host lists none of its domains. They may still run, so a
// return must not call them gone.
void check_missing_guests_have_gone(const ClusterView& cluster, const proto::DrainRecord& drain) {
  std::map<std::string, const proto::MoveRecord*> last_moves;
  for (const ledger::Route& route : drain.routes()) {
    if (cluster.records.guest(route.guest()) == nullptr)
      last_moves[route.guest()] = &proto::MoveRecord::default_instance();
  }
  if (last_moves.empty()) return;
  cluster.ledger.moves.require_readable_if(
      [&](const proto::MoveRecord& move) { return last_moves.contains(move.guest()); });
  for (const auto& [name, stored] : cluster.ledger.moves.readable()) {
    const auto last = last_moves.find(stored.record.guest());
    if (last != last_moves.end() &&
        stored.record.handed_over_unix_ms() > last->second->handed_over_unix_ms()) {
      last->second = &stored.record;
    }
  }
  for (const auto& [guest, move] : last_moves) {
    const std::string& host = move->destination();
    if (!move->has_domain() || cluster.ledger.hosts.find(host) == nullptr ||
        cluster.inventory.knows(host) || cluster.fencing.is_known_off(host)) {
      continue;
    }
    throw Error(Error::kConflict,
                "{0} went to {1}, which has not said what it runs; bring that host back, or run "
                "`gangway host confirm-off {1}` if it has lost power, or leave out --return",
                guest, host);
  }
}

// No move shows that a chosen guest runs if it is in its place already, so its host must say so.
Task<> check_guests_in_place_run(ClusterView& cluster, proto::DrainRecord drain) {
  std::vector<proto::GuestRecord> guests;
  Names hosts;
  for (const ledger::Route& route : drain.routes()) {
    const proto::GuestRecord* guest = cluster.records.guest(route.guest());
    if (drain.kind() != proto::DrainRecord::MOVE_GUESTS || !route.source().empty() ||
        guest == nullptr)
      continue;
    hosts.insert(guests.emplace_back(*guest).owner());
  }
  if (hosts.empty()) co_return;
  const SafetyEvidence evidence = co_await ask_libvirts(cluster, hosts);
  for (const proto::GuestRecord& guest : guests) {
    const auto& listing = evidence.survey.of(guest.owner()).listing;
    const std::string& uuid = guest.definition().libvirt().uuid();
    if (evidence.processes.running.contains(guest.owner()) &&
        (uuid.empty() || (listing && listing->has_process_of(uuid))))
      continue;
    throw Error(
        Error::kConflict,
        "{} was last seen on {}, which has not said that it still runs it; see `gangway status`",
        guest.definition().name(), guest.owner());
  }
}

}  // namespace gangway::control

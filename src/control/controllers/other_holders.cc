#include "control/controllers/other_holders.h"

namespace gangway::control {
namespace {

// A holder stays noted until it has said that it no longer has the domain.
std::string other_holder(const ClusterView& cluster, const proto::MoveRecord& move,
                         const std::string& keeper, const std::string& uuid) {
  const Inventory& inventory = cluster.inventory;
  for (const std::string& host : inventory.owners_of(uuid)) {
    const bool is_spare = host == move.source() && move.domain().keeper().empty();
    if (host != keeper && !is_spare && cluster.racks.live(host) &&
        !inventory.is_outdated_about(host, uuid)) {
      return host;
    }
  }
  const std::string& noted = move.domain().other_holder();
  const bool has_left = !noted.empty() && inventory.knows(noted) && cluster.racks.live(noted) &&
                        !inventory.listing(noted).domains.contains(uuid);
  return has_left ? "" : noted;
}

}  // namespace

Task<> note_other_holders(ClusterView& cluster) {
  const ledger::Ledger& ledger = cluster.ledger;
  std::vector<etcd::Transaction> notes;
  for (const std::string& name : cluster.records.uncommitted()) {
    if (!cluster.racks.unreachable(ledger.guests.find(name)->owner())) continue;
    proto::GuestRecord guest = *ledger.guests.find(name);
    proto::MoveRecord& move = *guest.mutable_uncommitted()->mutable_move();
    const std::string holder =
        other_holder(cluster, move, guest.owner(), guest.definition().libvirt().uuid());
    if (holder == move.domain().other_holder()) continue;
    move.mutable_domain()->set_other_holder(holder);
    ledger.guests.put(notes.emplace_back(), name, ledger.guests.revision(name), guest);
  }
  for (const std::string& host : cluster.records.unsettled_hosts()) {
    if (!cluster.racks.unreachable(host)) continue;
    for (const proto::MoveRecord* stored : cluster.records.unsettled_on(host)) {
      const proto::Verdict& verdict = stored->domain();
      if (verdict.keeper() != host) continue;
      const std::string holder =
          other_holder(cluster, *stored, host, verdict.definition().libvirt().uuid());
      if (holder == verdict.other_holder()) continue;
      proto::MoveRecord move = *stored;
      move.mutable_domain()->set_other_holder(holder);
      const std::string name = ledger::move_name(move.id());
      ledger.moves.put(notes.emplace_back(), name, ledger.moves.revision(name), move);
    }
  }
  for (etcd::Transaction& note : notes) co_await try_await(cluster.term.write(std::move(note)));
}

}  // namespace gangway::control

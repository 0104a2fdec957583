#include "control/fleet/tombstone.h"

#include "ledger/rules/uncommitted.h"

namespace gangway::control {

Task<> write_tombstone(ClusterView& cluster, proto::MoveOrder order) {
  const ledger::Ledger& ledger = cluster.ledger;
  const std::string name = ledger::move_name(order.id());
  co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const proto::GuestRecord& guest = value_at(ledger.guests.readable(), order.guest()).record;
    const bool may_be_opened =
        guest.has_definition() ||
        (!order.uuid().empty() && !ledger.guests.unreadable().contains(order.guest()));
    if (!may_be_opened || ledger::is_record_of(guest, order.id()) || ledger.moves.find(name) ||
        ledger.moves.unreadable().contains(name)) {
      return {};
    }
    auto tombstone = ledger::tombstone(order.id(), order.guest(), order.source(), unix_ms());
    tombstone.set_reason("its order was withdrawn");
    ledger.guests.expect(transaction, order.guest(), ledger.guests.revision(order.guest()));
    ledger.moves.put(transaction, name, 0, tombstone);
    return {};
  });
}

}  // namespace gangway::control

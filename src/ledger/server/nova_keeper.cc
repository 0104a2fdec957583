#include "ledger/server/nova_keeper.h"

#include "base/lists.h"

namespace gangway::ledger {

proto::NovaKeeper keeper_of(const Ledger& ledger, const proto::NovaMigration& migration) {
  proto::NovaKeeper keeper;
  keeper.set_is_migrating(!migration.was_aborted());
  keeper.set_is_moving(ledger.guests.find(migration.guest()) != nullptr ||
                       ledger.guests.unreadable().contains(migration.guest()));
  if (keeper.is_moving()) return keeper;
  const auto is_its = [&](const proto::MoveRecord& move) {
    return move.guest() == migration.guest() && move.gang() == migration.drain() &&
           !has(migration.earlier_moves(), move.id());
  };
  ledger.moves.require_readable_if(is_its);
  std::optional<bool> has_moved;
  for (const auto& [name, stored] : ledger.moves.readable()) {
    const proto::MoveRecord& move = stored.record;
    if (is_its(move))
      has_moved = has_moved.value_or(false) || move.domain().keeper() == migration.destination();
  }
  keeper.set_has_verdict(has_moved.has_value());
  if (has_moved.value_or(migration.has_moved())) keeper.set_moved_to(migration.destination());
  return keeper;
}

Task<proto::NovaKeeper> nova_keeper(Ledger& ledger, const proto::AskNovaKeeper& request,
                                    const net::Identity& caller) {
  co_await ledger.cache.catch_up();
  ledger.nova.require_readable(request.uuid());
  const proto::NovaMigration* migration = ledger.nova.find(request.uuid());
  auto keeper = migration != nullptr ? keeper_of(ledger, *migration) : proto::NovaKeeper();
  std::set<std::string> places = ledger.spellings_of(caller.rack);
  places.insert(caller.name);
  for (const std::string& name : places) {
    if (ledger.places.at(name).record.cordoned()) keeper.set_is_caller_cordoned(true);
  }
  co_return keeper;
}

}  // namespace gangway::ledger

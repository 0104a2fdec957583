#include "ledger/server/going_down.h"

#include "ledger/rules/holds.h"

namespace gangway::ledger {

Task<proto::GoingDown> going_down(Ledger& ledger, const proto::AskGoingDown&,
                                  const net::Identity& caller) {
  co_await ledger.cache.catch_up();
  const std::string& boot = ledger.hosts.at(caller.name).record.boot_id();
  const auto own_boot = [&](const std::string&) { return boot; };  // no other host matters here
  proto::GoingDown reply;
  for (const std::string& name : ledger.spellings_of(caller.rack)) {
    const Place& place = ledger.places.at(name).record;
    if (!has_known_holds(place)) throw error_of(name, {PlaceRefusal::kHoldsUnknown});
    for (const Hold& hold : place.holds()) {
      if (hold.state() == Hold::COMMAND_MAY_RUN ||
          hosts_going_down(hold.boots(), own_boot).contains(caller.name))
        reply.set_roll(hold.roll());
    }
  }
  co_return reply;
}

}  // namespace gangway::ledger

#include "ledger/rules/fetches.h"

#include "base/lists.h"

namespace gangway::ledger {
namespace {

void permit(const proto::GuestDefinition& definition, proto::GangAccess::Host& host) {
  const std::string domain = definition.isolated() ? "tenant " + definition.tenant() : "";
  if (!has(host.dedup_domains(), domain)) host.add_dedup_domains(domain);
  host.set_is_destination(true);
}

}  // namespace

void permit_fetches(const proto::GuestRecord& guest, const std::string& gang,
                    proto::GangAccess::Host& host) {
  const bool arriving = guest.move().gang() == gang && guest.move().destination() == host.name();
  const bool arrived =
      (guest.image().gang() == gang || guest.uncommitted().move().gang() == gang) &&
      guest.owner() == host.name();
  if (arriving || arrived) permit(guest.definition(), host);
}

bool is_winding_down(const proto::MoveRecord& move) {
  return move.outcome() == proto::MoveRecord::ABORTED && !move.has_stats();
}

void permit_fetches(const proto::GuestDefinition& guest, const proto::MoveRecord& move,
                    const std::string& gang, proto::GangAccess::Host& host) {
  if (is_winding_down(move) && move.gang() == gang && move.destination() == host.name())
    permit(guest, host);
}

}  // namespace gangway::ledger

#include "ledger/rules/fetches.h"

#include "base/lists.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::ledger {
namespace {

void permit(const std::string& domain, proto::GangAccess::Host& host) {
  if (!has(host.dedup_domains(), domain)) host.add_dedup_domains(domain);
  host.set_is_destination(true);
}

}  // namespace

std::string dedup_domain_of(const proto::GuestDefinition& guest) {
  return guest.isolated() ? "tenant " + guest.tenant() : "";
}

void list_off_rack_copies(const proto::GuestRecord& guest, const std::string& drain,
                          const std::string& holder,
                          const std::function<std::string(const std::string&)>& key_of,
                          proto::HostAssignments& into) {
  for (const proto::Image* image : images_of(guest)) {
    if (image->off_rack().drain() != drain || !has(image->hosts(), holder)) continue;
    for (const std::string& host : image->wanted()) {
      proto::HostAssignments::OffRackCopy& copy = *into.add_off_rack_copies();
      copy.set_guest(guest.definition().name());
      copy.set_host(host);
      copy.set_drain(drain);
      copy.set_dedup_domain(dedup_domain_of(guest.definition()));
      copy.set_ticket_key(key_of(host));
    }
  }
}

void permit_fetches(const proto::GuestRecord& guest, const std::string& gang,
                    proto::GangAccess::Host& host) {
  const bool arriving = guest.move().gang() == gang && guest.move().destination() == host.name();
  const bool arrived =
      (guest.image().gang() == gang || guest.uncommitted().move().gang() == gang) &&
      guest.owner() == host.name();
  const bool is_copying = std::ranges::any_of(images_of(guest), [&](const proto::Image* image) {
    return image->off_rack().drain() == gang && has(image->wanted(), host.name());
  });
  if (arriving || arrived || is_copying) permit(dedup_domain_of(guest.definition()), host);
}

bool is_winding_down(const proto::MoveRecord& move) {
  return move.outcome() == proto::MoveRecord::ABORTED && !move.has_stats();
}

void permit_fetches(const proto::GuestDefinition& guest, const proto::MoveRecord& move,
                    const std::string& gang, proto::GangAccess::Host& host) {
  if (is_winding_down(move) && move.gang() == gang && move.destination() == host.name())
    permit(dedup_domain_of(guest), host);
}

void permit_fetches(const proto::Staging& staging, proto::GangAccess::Host& host) {
  for (const proto::StagedGuest& guest : staging.guests()) {
    if (guest.destination() == host.name()) permit(guest.dedup_domain(), host);
  }
}

}  // namespace gangway::ledger

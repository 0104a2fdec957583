// The Service's answers about libvirt's domains.
#include "base/names.h"
#include "ledger/rules/domains.h"
#include "ledger/server/optimistic_update.h"
#include "ledger/server/service.h"

namespace gangway::ledger {

Task<proto::SavedDomain> Service::saved_domain(const proto::GetSavedDomain& request,
                                               const net::Identity& caller) {
  check_name("a guest", request.guest());
  const std::string key = saved_domain_key(request.guest());
  const std::string record_key = ledger_.guests.key(request.guest());
  etcd::Outcome outcome =
      co_await ledger_.lineage.transact({.expect = {{key, 0}, {record_key, 0}}});
  proto::GuestRecord record;
  if (!record.ParseFromString(outcome.found[record_key].value) || record.owner() != caller.name) {
    throw Error(Error::kDenied, "{} does not own a guest {}", caller.name, request.guest());
  }
  proto::SavedDomain saved;
  if (!net::parse_from_peer(outcome.found[key].value, saved)) saved.Clear();  // a host wrote it
  co_return saved;
}

Task<proto::Leftover> Service::check_leftover(const proto::CheckLeftover& request,
                                              const net::Identity& caller) {
  const std::string name = leftover_name(caller.name, request.first_instance());
  Stored<proto::Leftover> leftover;
  co_await OptimisticUpdate::run(ledger_.lineage, [&](OptimisticUpdate& update) {
    leftover = update.read(ledger_.leftovers, name);
    if (leftover.revision == 0 || !request.remove()) return;
    ledger_.leftovers.erase(update.transaction, name, leftover.revision);
  });
  co_return leftover.record;
}

}  // namespace gangway::ledger

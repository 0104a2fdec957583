#include "control/requests/accepted_store.h"

namespace gangway::control {

Task<> mark_stale_starts(ClusterView& cluster, std::string host) {
  const auto& guests = cluster.ledger.guests;
  for (const std::string& name : Names(cluster.ledger.guests_of(host))) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      const proto::GuestRecord* guest = guests.find(name);
      if (guest == nullptr || guest->owner() != host || !guest->definition().has_libvirt() ||
          guest->state() != proto::GuestRecord::BOOTING) {
        return {};
      }
      ledger::Effect marked{.guest = *guest};
      marked.guest->mutable_restart()->set_stale_instance(guest->instance());
      cluster.records.stage(transaction, name, guests.revision(name), marked);
      return {};
    });
  }
}

Task<> await_former_hosts(ClusterView& cluster, proto::StoreMark latest) {
  if (latest.hosts() == 0) co_return;  // an earlier release has written that mark
  const auto& former = cluster.records.former;
  co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    // A host that was off may bring an older mark.
    const proto::StoreMark* known = former.find(kFormerStore);
    if (known == nullptr || known->store() != latest.store() ||
        known->revision() < latest.revision()) {
      former.renew(transaction, kFormerStore, latest);
    }
    return {};
  });
}

Task<> stop_awaiting_former_hosts(ClusterView& cluster, Event event) {
  const auto& former = cluster.records.former;
  co_await cluster.term.change([&](etcd::Transaction& transaction) {
    if (!former.all().empty() || !former.unreadable().empty()) {
      former.renew(transaction, kFormerStore, {});
      transaction.writes[former.key(kFormerStore)] = std::nullopt;
    }
    return event;
  });
}

}  // namespace gangway::control

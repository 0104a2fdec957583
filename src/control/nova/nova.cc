#include "control/nova/nova.h"

#include "control/nova/hooks.h"
#include "net/doctor_findings.h"

namespace gangway::control {
namespace {

constexpr Duration kOverdue = 1min;  // for a migration that no move wants

}  // namespace

void step_nova(ClusterView& cluster, const Changes& changes) {
  if (!cluster.settings.nova) return;
  if (!cluster.nova) cluster.nova = std::make_shared<Nova>(cluster, *cluster.settings.nova);
  cluster.nova->step(changes);
}

void Nova::step(const Changes& changes) {
  cordons.step(changes);
  if (cluster_.is_polled()) take_up_records();
}

void Nova::take_up_records() {
  const auto& table = cluster_.ledger.nova;
  for (const auto& [uuid, stored] : table.readable()) {
    const proto::NovaMigration& record = stored.record;
    if (!record.was_aborted()) {
      if (migrations_.contains(record.guest())) continue;
      const auto migration = std::make_shared<NovaMigration>(cluster_, cloud_, uuid, record);
      migrations_[record.guest()] = migration;
      cluster_.term.start("following a migration of Nova's", [this, migration]() -> Task<> {
        co_await migration->follow();
        remove_migration(migration->record.guest());
      });
    } else if (!cluster_.records.open_drains().contains(record.drain()) && removing_.is_due()) {
      etcd::Transaction transaction;
      table.erase(transaction, uuid, stored.revision);
      cluster_.term.start("forgetting an abort", removing_.run(1s, [this, transaction]() -> Task<> {
        co_await try_await(cluster_.term.write(transaction));
      }));
    }
  }
}

std::shared_ptr<NovaMigration> Nova::add_migration(const std::string& drain,
                                                   const std::string& guest,
                                                   const std::string& destination) {
  const proto::GuestRecord& found = *cluster_.records.guest(guest);
  const std::string& uuid = found.definition().libvirt().uuid();
  const proto::NovaMigration* earlier = cluster_.ledger.nova.find(uuid);
  if (migrations_.contains(guest) || (earlier != nullptr && !earlier->was_aborted()))
    return nullptr;
  proto::NovaMigration record;
  record.set_claim(random_id());
  record.set_guest(guest);
  record.set_drain(drain);
  record.set_source(found.owner());
  record.set_destination(destination);
  record.set_nova_source(cluster_.inventory.listing(found.owner()).nova.host());
  record.set_nova_destination(cluster_.inventory.listing(destination).nova.host());
  if (record.nova_source().empty() || record.nova_destination().empty()) return nullptr;
  return migrations_[guest] = std::make_shared<NovaMigration>(cluster_, cloud_, uuid, record);
}

void Nova::remove_migration(const std::string& guest) {
  if (const NovaMigration* ended = migration_of(guest))
    capacity.forget_error(ended->record.source(), ended->uuid);
  migrations_.erase(guest);
  capacity.forget_free();
  cluster_.term.wake();
}

std::string awaited_of_nova(const ClusterView& cluster, const proto::DrainRecord& drain) {
  const Records& records = cluster.records;
  const auto& table = cluster.ledger.nova;
  if (!table.unreadable().empty()) {
    return fmt::format("a repair of the store's record {}; see docs/store.md",
                       table.key(table.unreadable().begin()->first));
  }
  for (const auto& [uuid, stored] : table.readable()) {
    const proto::NovaMigration& record = stored.record;
    const bool matters = record.drain() == drain.gang().id() ||
                         records.covers(drain, record.source()) ||
                         records.covers(drain, record.destination());
    if (record.was_aborted() || !matters) continue;
    const auto* migration = cluster.nova ? cluster.nova->migration_of(record.guest()) : nullptr;
    return fmt::format("{}: {}", record.guest(),
                       migration != nullptr ? migration->awaited() : "Nova to end its migration");
  }
  if (!cluster.nova) return "";
  const NovaCordons& cordons = cluster.nova->cordons;
  for (const std::string& host : records.hosts_in(drain)) {
    if (!records.cordoned(host) || !cordons.lags_at(host)) continue;
    return fmt::format("Nova to disable the compute service of {}{}{}", host,
                       cordons.error().empty() ? "" : ": ", cordons.error());
  }
  return "";
}

// ---- For `gangway doctor`

Task<std::vector<proto::Finding>> examine_nova(ClusterView& cluster) {
  if (!cluster.nova) co_return std::vector<proto::Finding>();
  co_return co_await cluster.nova->examine();
}

Task<std::vector<proto::Finding>> Nova::examine() {
  std::vector<proto::Finding> findings;
  const auto add = [&](const std::string& host, const proto::Finding& finding) {
    findings.emplace_back(finding).add_hosts(host);
  };
  const std::string& self = cluster_.network.identity().name;
  if (!nova::Endpoint::parse(cluster_.settings.nova->auth_url).has_tls) {
    add(self, net::warning("nova", "the password goes to Keystone unencrypted",
                           "Give nova.auth_url an address with https."));
  }
  capacity.forget_free();
  co_await capacity.refresh({});
  if (!capacity.error.empty()) {
    add(self, net::problem("nova", capacity.error,
                           "Check [nova] on the control hosts. Its user needs the role admin."));
    co_return findings;
  }
  for (const std::string& host : hosts_with_namesakes(cluster_)) {
    add(host, net::problem("nova", "each has another host's name in Nova",
                           "Give each its own `host` in nova.conf."));
  }
  for (const auto& [host, stored] : cluster_.ledger.hosts.readable()) {
    const proto::Inventory::Nova& names = cluster_.inventory.listing(host).nova;
    if (names.host().empty()) continue;
    if (!capacity.services.contains(names.host()) || !capacity.providers.contains(names.node())) {
      add(host, net::problem("nova", "Nova or Placement does not know its nova-compute",
                             "Check nova.auth_url and nova.region on the control hosts."));
    } else if (!capacity.services[names.host()].is_up) {
      add(host, net::problem("nova", "Nova has its compute service as down",
                             "See nova-compute's log, and `openstack compute service list`."));
    }
  }
  for (const auto& [guest, migration] : migrations_) {
    if (migration->is_ready() || now() < migration->began + kOverdue) continue;
    add(migration->record.source(), net::warning("nova", "it waits for " + migration->awaited(),
                                                 "See `openstack server migration list`."));
    findings.back().add_guests(guest);
  }
  co_return findings;
}

}  // namespace gangway::control

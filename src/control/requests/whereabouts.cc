#include "control/requests/whereabouts.h"

#include "control/coordinator/reconciler.h"
#include "ledger/rules/domains.h"
#include "proto/definitions.pb.h"

namespace gangway::control {
namespace {

constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kLagOfLists = 2s;

// Nothing if the host does not answer.
Task<std::optional<bool>> runs_on(ClusterView& cluster, std::string host, std::string uuid) {
  const std::vector needs{"active " + uuid};
  const auto unmet = co_await cluster.libvirt.ask_host(host, needs, kAnswerTimeout);
  if (!unmet) co_return std::nullopt;
  const bool runs = unmet->front().empty();
  co_return runs;
}

Task<std::string> host_after(ClusterView& cluster, proto::Verdict last, std::string source) {
  const std::string& uuid = last.definition().libvirt().uuid();
  const std::string decided = last.is_shut_off() ? "" : last.keeper();
  const std::optional<bool> runs = co_await runs_on(cluster, last.keeper(), uuid);
  if (!runs) co_return decided;
  if (*runs) co_return last.keeper();
  const auto others = [&] {
    Names hosts = cluster.inventory.hosts_with(uuid);
    std::erase_if(hosts, [&](const auto& host) { return host == source || host == last.keeper(); });
    return hosts;
  };
  if (!decided.empty()) co_await cluster.term.until([&] { return !others().empty(); }, kLagOfLists);
  for (const std::string& host : others()) {
    const std::optional<bool> runs_there = co_await runs_on(cluster, host, uuid);
    if (runs_there.value_or(false)) co_return host;
  }
  // It may have been started there again during that wait.
  const std::optional<bool> runs_now = co_await runs_on(cluster, last.keeper(), uuid);
  co_return runs_now.value_or(false) ? last.keeper() : "";
}

// For a domain that is shut off there. One that lacks a file has an obstacle, and lists no disks.
Task<> require_disks(ClusterView& cluster, std::string host, std::string uuid) {
  constexpr Duration kTimeout = 20s;
  if (!cluster.racks.live(host)) throw Error(Error::kDenied, "{} does not answer", host);
  proto::DescribeShutOff request;
  request.set_uuid(uuid);
  const auto connection =
      co_await cluster.network.shared(host, cluster.ledger.hosts.find(host)->address());
  const auto found = co_await connection->call<proto::GuestDefinition>(request, kTimeout);
  if (found.libvirt().has_local_disks() || found.libvirt().obstacle().empty()) co_return;
  throw Error(Error::kDenied, "its domain may lack its disks on {}: {}", host,
              found.libvirt().obstacle());
}

// For a domain that no host has. One that has rebooted may have come back with an empty disk.
bool was_deleted(const ClusterView& cluster, const std::string& uuid) {
  const proto::MoveRecord* last = cluster.ledger.last_move_of(uuid);
  if (last == nullptr || !cluster.racks.live(last->domain().keeper())) return false;
  const proto::HostRecord* keeper = cluster.ledger.hosts.find(last->domain().keeper());
  return keeper != nullptr && keeper->boot_id() == last->domain().boot_id();
}

}  // namespace

Task<proto::DomainLocation> locate_domain(Coordinator& coordinator, uint64_t move,
                                          std::string caller) {
  const auto reconciler = co_await coordinator.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const proto::MoveRecord* own = cluster.ledger.moves.find(ledger::move_name(move));
  if (own == nullptr || !has(own->domain().unsettled(), caller))
    throw Error(Error::kDenied, "{} has no such move to settle", caller);
  const proto::MoveRecord* last =
      cluster.ledger.last_move_of(own->domain().definition().libvirt().uuid());
  const proto::Verdict verdict = (last != nullptr ? last : own)->domain();
  proto::DomainLocation location;
  location.set_host(co_await host_after(cluster, verdict, caller));
  co_return location;
}

Task<proto::Done> check_old_copy(Coordinator& coordinator, std::string uuid, std::string new_host) {
  if (!ledger::is_uuid(uuid)) throw Error(Error::kInvalid, "that is no UUID");
  const auto reconciler = co_await coordinator.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  Names hosts = cluster.inventory.owners_of(uuid);
  hosts.insert(new_host);  // a definition alone does not show that its host has the disks
  std::string silent;
  for (const std::string& host : hosts) {
    std::optional<bool> runs;
    if (cluster.racks.live(host)) runs = co_await runs_on(cluster, host, uuid);
    if (runs.value_or(false)) co_return proto::Done();
    if (!runs) silent = host;
  }
  if (!silent.empty())
    throw Error(Error::kDenied, "its domain may be on {:.100}, which does not answer", silent);
  const Names owners = cluster.inventory.owners_of(uuid);
  for (const std::string& host : owners) co_await require_disks(cluster, host, uuid);
  if (!owners.empty() || was_deleted(cluster, uuid)) co_return proto::Done();
  throw Error(
      Error::kDenied,
      "no host has its domain, and {:.100} may have lost it; if it was deleted, remove this "
      "copy yourself",
      new_host);
}

}  // namespace gangway::control

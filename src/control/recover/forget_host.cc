#include "control/recover/forget_host.h"

#include "base/names.h"
#include "control/recover/domain_troubles.h"

namespace gangway::control {
namespace {

constexpr size_t kGuestsPerTransaction = 30;  // each may take four keys

// A machine that has registered under a new name answers for its own domains.
bool has_been_renamed(const ClusterView& cluster, const proto::HostRecord& old) {
  return std::ranges::any_of(cluster.ledger.hosts.readable(), [&](const auto& each) {
    const proto::HostRecord& other = each.second.record;
    return other.name() != old.name() && other.address() == old.address() &&
           other.machine() == old.machine() && cluster.racks.live(other.name());
  });
}

// Its rack may be called safe once it is forgotten, and a silent host may have started a domain
// since any drain or list. So those can only refute the administrator's word, and never replace it.
void check_runs_no_domain(const ClusterView& cluster, const std::string& host, bool has_left) {
  if (!cluster.records.may_run_domains(host) ||
      has_been_renamed(cluster, *cluster.ledger.hosts.find(host)))
    return;
  const Listing& last = cluster.inventory.listing(host);
  const auto runs = [&](const auto& domain) { return last.has_process_of(domain.first); };
  // A new coordinator has only the roster. An outdated one refutes nothing.
  const auto ran = [](const Rosters::Domain& domain) {
    return !domain.uuid().empty() && !domain.is_outdated();
  };
  const bool was_empty = std::ranges::none_of(last.domains, runs) &&
                         std::ranges::none_of(cluster.rosters.of(host).active(), ran) &&
                         cluster.records.unsettled_on(host).empty();
  if (has_left && was_empty) return;
  throw Error(
      Error::kConflict,
      "{0} may still run domains; {1}, or switch it off and run `gangway host confirm-off {0}`",
      host,
      was_empty ? "add --has-left if `virsh list` shows none there"
                : "start its daemon and drain it");
}

void check_may_forget(const ClusterView& cluster, const std::string& host, bool is_off,
                      bool has_left) {
  if (!cluster.racks.unreachable(host)) {
    throw Error(Error::kConflict,
                "{} is still heard from; stop its daemon, or revoke its certificate", host);
  }
  if (!cluster.records.open_drains().empty()) {
    throw Error(Error::kConflict, "drain {} is open; wait for it, or cancel it",
                *cluster.records.open_drains().begin());
  }
  if (const std::string key = cluster.ledger.unreadable_record_about(host); !key.empty())
    throw Error(Error::kConflict, "the store's record {} is unreadable, and may need {}", key,
                host);
  for (const Trouble& trouble : find_stranded(cluster)) {
    if (trouble.host == host && trouble.can_settle)
      throw Error(Error::kConflict, "{} needs {}: {}", trouble.domain.name(), host, trouble.text);
  }
  if (!(is_off && cluster.fencing.is_known_off(host)))
    check_runs_no_domain(cluster, host, has_left);
  for (const std::string& name : cluster.ledger.guests_of(host)) {
    const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
    if (guest.owner() == host && guest.state() == proto::GuestRecord::DELETING &&
        !guest.has_uncommitted())
      continue;
    throw Error(Error::kConflict,
                "{0} needs {1}; run `gangway host confirm-off {1}` if that is off, and let the "
                "guest and its image be moved, or delete it",
                name, host);
  }
}

// Its rack's other hosts elect another leader by themselves.
void stage_removal(const ClusterView& cluster, const std::string& host, etcd::Transaction& to) {
  const ledger::Ledger& ledger = cluster.ledger;
  const auto erase = [&](const auto& table, const std::string& name) {
    table.erase(to, name, table.revision(name));
  };
  erase(ledger.hosts, host);
  // If it returns in mid-move, it must still count as one that was confirmed off.
  if (cluster.records.unsettled_on(host).empty()) erase(ledger.power, host);
  erase(ledger.disputes, host);
  // It may register again, and only an administrator lifts a cordon.
  if (!cluster.records.place(host).cordoned()) erase(ledger.places, host);
  const std::string& rack = cluster.records.rack_of(host);
  if (cluster.records.hosts_in(rack).size() == 1) erase(ledger.leaders, rack);
}

}  // namespace

Task<> forget_host(ClusterView& cluster, std::string host, bool has_left, std::string actor) {
  check_name("a host", host);
  cluster.ledger.hosts.require_readable(host);
  const auto is_known = [&] { return cluster.ledger.hosts.find(host) != nullptr; };
  // The host's leader may be about to notice that it is gone.
  co_await cluster.term.until([&] { return !is_known() || cluster.racks.unreachable(host); },
                              RackLinks::kTimeout + cluster.network.failure_timeout());
  while (is_known()) {
    const bool is_off = co_await cluster.fencing.is_off_now(host);
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      if (!is_known()) return {};
      check_may_forget(cluster, host, is_off, has_left);
      std::vector<std::string> names;
      for (const std::string& name : cluster.ledger.guests_of(host)) {
        if (names.size() == kGuestsPerTransaction) break;
        const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
        cluster.records.stage(transaction, name, cluster.ledger.guests.revision(name),
                              ledger::finish_delete(guest));
        names.push_back(name);
      }
      if (!names.empty()) return Event{actor, "forget", host, "", "its guests " + listed(names)};
      stage_removal(cluster, host, transaction);
      return Event{actor, "forget", host, "", "is no longer part of the cluster"};
    });
  }
}

}  // namespace gangway::control

#include "control/drain/losses.h"

#include "control/drain/drain_state.h"

namespace gangway::control {
namespace {

using Domain = proto::Roster::Domain;

constexpr int kMaxNamed = 500;  // they go into the drain's record
constexpr size_t kHostsInOneWrite = 64;
constexpr size_t kBytesInOneWrite = 256 * kKiB;
constexpr Duration kWriteInterval = 100ms;

std::string roster_name(const DrainState& state, const std::string& host) {
  return state.id() + "." + host;
}

// The UUIDs of the domains that this drain has taken off that host.
Names handed_over_from(const DrainState& state, const std::string& host) {
  const Records& records = state.cluster.records;
  Names uuids;
  for (const std::string& name : records.moves_of(state.id())) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    if (move.source() == host && move.domain().keeper() != host && move.handed_over_unix_ms() != 0)
      uuids.insert(move.domain().definition().libvirt().uuid());
  }
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *records.guest(name);
    if (guest.uncommitted().move().source() == host)
      uuids.insert(guest.definition().libvirt().uuid());
  }
  return uuids;
}

// Empty if no host is known to run it.
std::string host_that_runs(const ClusterView& cluster, const std::string& name,
                           const std::string& uuid) {
  const proto::GuestRecord* guest = cluster.records.guest(name);
  if (guest != nullptr && guest->definition().libvirt().uuid() == uuid) {
    const bool is_lost = !guest->boot_id().empty() && !cluster.fencing.evidence(*guest).empty();
    return is_lost ? "" : guest->owner();
  }
  for (const std::string& host : cluster.inventory.owners_of(uuid)) {  // under another name
    if (cluster.inventory.listing(host).has_process_of(uuid) &&
        !cluster.inventory.is_outdated_about(host, uuid)) {
      return host;
    }
  }
  return "";
}

bool went_down_after_commit(const ClusterView& cluster, const proto::MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  const proto::LibvirtDomain& domain = verdict.definition().libvirt();
  if (move.outcome() != proto::MoveRecord::COMMITTED || verdict.boot_id().empty() ||
      domain.is_shut_off() ||
      cluster.fencing.evidence(move.destination(), verdict.boot_id()).empty())
    return false;
  const std::string host = host_that_runs(cluster, move.guest(), domain.uuid());
  return host.empty() || host == move.destination();  // otherwise it may have left in time
}

std::vector<Domain> leaving_domains(const DrainState& state, const std::string& host) {
  const Records& records = state.cluster.records;
  std::vector<Domain> domains;
  for (const std::string& name : records.guests_of(host)) {
    const proto::GuestRecord& guest = *records.guest(name);
    if (guest.owner() != host || !guest.definition().has_libvirt()) continue;
    if (guest.definition().libvirt().is_shut_off() || !records.evicts(state.record, name, host))
      continue;
    Domain& domain = domains.emplace_back();
    domain.set_guest(name);
    domain.set_uuid(guest.definition().libvirt().uuid());
    domain.set_is_moving(guest.has_move());
  }
  return domains;
}

bool includes(const auto& domains, const Domain& domain) {
  return std::ranges::count(domains, domain.uuid(), &Domain::uuid) > 0;
}

}  // namespace

void Losses::step(const Changes& changes) {
  const Records& records = state_.cluster.records;
  const bool is_first = sources_.empty();
  if (is_first || !changes.hosts.empty()) sources_ = records.sources_of(state_.record);
  Names hosts = is_first ? sources_ : changes.hosts;
  for (const std::string& guest : changes.guests)
    hosts.insert(value_at(state_.guests, guest).source);
  for (const std::string& host : hosts) {
    if (sources_.contains(host) && records.has_libvirt(host)) look_at(host);
  }
  if (unstored_.empty() || !storing_.is_due()) return;
  state_.start_task("storing the domains of drain " + state_.id(),
                    storing_.run(kWriteInterval, [this] { return store(); }));
}

proto::Roster Losses::load(const std::string& host) const {
  const proto::Roster* stored = state_.cluster.records.rosters.find(roster_name(state_, host));
  if (stored == nullptr) return {};
  proto::Roster roster = *stored;
  roster.clear_active();
  const Names moved = handed_over_from(state_, host);
  for (const Domain& domain : stored->active()) {
    if (!moved.contains(domain.uuid())) *roster.add_active() = domain;
  }
  return roster;
}

void Losses::look_at(const std::string& host) {
  const ClusterView& cluster = state_.cluster;
  if (!rosters_.contains(host)) rosters_[host] = load(host);
  proto::Roster& roster = rosters_[host];
  const std::string boot_id =
      cluster.fencing.is_known_off(host) ? "" : cluster.ledger.hosts.find(host)->boot_id();
  if (roster.boot_id() != boot_id) {
    for (const Domain& domain : roster.active()) {
      if (!includes(roster.lost(), domain)) *roster.add_lost() = domain;
      unstored_.insert(host);
    }
    roster.clear_active();
  }
  // A host is silent for a moment after each boot, and when the coordinator has changed.
  const bool is_unheard = !cluster.inventory.knows(host);
  if (is_unheard && (!roster.boot_id().empty() || !cluster.racks.unreachable(host))) return;
  roster.set_boot_id(boot_id);
  if (boot_id.empty()) return;

  const auto active = is_unheard ? std::vector{Domain()} : leaving_domains(state_, host);
  const auto is_new = [&](const Domain& domain) { return !includes(roster.active(), domain); };
  // A move's record says that the domain has left, so that needs no write.
  const auto has_vanished = [&](const Domain& domain) {
    return !includes(active, domain) &&
           !(domain.is_moving() && cluster.records.guest(domain.guest()) != nullptr);
  };
  if (std::ranges::any_of(active, is_new) || std::ranges::any_of(roster.active(), has_vanished) ||
      cluster.records.rosters.revision(roster_name(state_, host)) == 0) {
    unstored_.insert(host);
  }
  roster.mutable_active()->Assign(active.begin(), active.end());
}

Task<> Losses::store() {
  etcd::Transaction transaction;
  Names hosts;
  for (size_t bytes = 0;
       !unstored_.empty() && hosts.size() < kHostsInOneWrite && bytes < kBytesInOneWrite;) {
    const std::string& host = *hosts.insert(unstored_.extract(unstored_.begin())).position;
    state_.cluster.records.rosters.renew(transaction, roster_name(state_, host), rosters_[host]);
    bytes += rosters_[host].ByteSizeLong();
  }
  bool is_written = false;
  co_await try_await(state_.cluster.term.write(std::move(transaction)), is_written);
  if (!is_written) unstored_.merge(hosts);
}

void Losses::add_to(api::Drain& progress) const {
  const ClusterView& cluster = state_.cluster;
  Names named;
  const auto add = [&](const std::string& guest, const std::string& uuid, const std::string& host,
                       const std::string& reason) {
    if (!uuid.empty() && !named.insert(uuid).second) return;
    const std::string runs_on = uuid.empty() ? "" : host_that_runs(cluster, guest, uuid);
    progress.mutable_moves()->set_lost(progress.moves().lost() + runs_on.empty());
    if (progress.lost_size() == kMaxNamed) return;
    api::Straggler& entry = *progress.add_lost();
    entry.set_guest(guest);
    entry.set_source(host);
    entry.set_destination(runs_on);
    entry.set_reason(reason);
  };
  for (const auto& [host, roster] : rosters_) {
    if (roster.lost().empty()) continue;
    const Names moved = handed_over_from(state_, host);  // a handover needs no source
    for (const Domain& domain : roster.lost()) {
      if (domain.is_moving() && moved.contains(domain.uuid())) continue;
      add(domain.guest(), domain.uuid(), host,
          domain.guest().empty() ? host + " went down before it had listed them"
                                 : "it went down with " + host);
    }
  }
  for (const std::string& name : cluster.records.moves_of(state_.id())) {
    const proto::MoveRecord& move = *cluster.ledger.moves.find(name);
    const std::string& uuid = move.domain().definition().libvirt().uuid();
    if (went_down_after_commit(cluster, move))
      add(move.guest(), uuid, move.destination(), "it went down with " + move.destination());
    if (move.handed_over_unix_ms() == 0 || !move.domain().is_shut_off()) continue;
    add(move.guest(), uuid, move.destination(),
        fmt::format("it went down in its move to {}; see `gangway events`", move.destination()));
  }
}

}  // namespace gangway::control

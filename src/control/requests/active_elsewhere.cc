#include "control/requests/active_elsewhere.h"

#include "control/coordinator/reconciler.h"
#include "control/fleet/holders.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using proto::AskAutostarts;
using proto::Objection;

// After an answer, a host needs this long at most to begin a start and to list it.
constexpr Duration kToBeListed = 10s;
// Unless it has just booted. Its libvirtd lists nothing until it has made all its autostarts.
constexpr Duration kLongestBoot = 10min;
constexpr size_t kKnocksAtOnce = 64;

// What the rosters, and the answers to other hosts, say of one of the caller's domains.
struct History {
  std::optional<Rosters::Domain> own;  // as it last ran on the caller, unless it has left since
  bool has_ended_elsewhere = false;    // it has stopped on another host, or gone down with it
  bool is_on_unheard_host = false;     // it ran on one that has given this term no list
  bool is_starting_elsewhere = false;
};

bool may_be_starting(const ClusterView& cluster, const std::string& host, Time allowed_at) {
  return now() < allowed_at + kToBeListed ||
         (now() < allowed_at + kLongestBoot && !cluster.inventory.knows(host) &&
          !cluster.fencing.is_known_off(host));
}

std::map<std::string, History> histories_of(const ClusterView& cluster, const Names& uuids,
                                            const std::string& caller) {
  std::map<std::string, History> histories;
  for (const std::string& host : fleet_of(cluster)) {
    const proto::Roster& roster = cluster.rosters.of(host);
    const auto note = [&](const auto& domains, bool History::* if_elsewhere) {
      for (const Rosters::Domain& domain : domains) {
        if (domain.is_over() || !uuids.contains(domain.uuid())) continue;
        if (host == caller) histories[domain.uuid()].own = domain;
        if (host != caller) histories[domain.uuid()].*if_elsewhere = true;
      }
    };
    note(roster.stopped(), &History::has_ended_elsewhere);
    note(roster.lost(), &History::has_ended_elsewhere);
    if (host == caller || !cluster.inventory.knows(host))
      note(roster.active(), &History::is_on_unheard_host);
  }
  for (const auto& [host, allowed] : cluster.allowed_autostarts) {
    if (host == caller || !may_be_starting(cluster, host, allowed.at)) continue;
    for (const std::string& uuid : uuids) {
      if (allowed.uuids.contains(uuid)) histories[uuid].is_starting_elsewhere = true;
    }
  }
  return histories;
}

// An administrator who has confirmed a host off may have started its domains anywhere, unseen.
bool may_have_been_restarted(const ClusterView& cluster, const std::string& host) {
  const std::string& boot = value_at(cluster.ledger.hosts.readable(), host).record.boot_id();
  return cluster.rosters.of(host).was_confirmed_off() ||
         cluster.fencing.power_of(host, boot).by_administrator();
}

bool is_booting(const ClusterView& cluster, const std::string& host) {
  const ClusterView::Allowed& allowed = value_at(cluster.allowed_autostarts, host);
  return allowed.is_at_boot && may_be_starting(cluster, host, allowed.at);
}

// Whether a host may run domains that no list has. One whose address does not answer counts only
// if `needs_all`, or a rack that is off would hold up every boot.
Task<bool> is_any_unlisted(ClusterView& cluster, std::string caller, bool needs_all) {
  if (needs_all && !unknown_hosts(cluster).empty()) co_return true;
  std::vector<std::string> silent;
  for (const std::string& host : fleet_of(cluster)) {
    if (host == caller || is_booting(cluster, host)) continue;
    if (cluster.racks.live(host) && cluster.inventory.knows(host) &&
        cluster.inventory.error(host).empty())
      continue;
    if (needs_all && !cluster.fencing.is_known_off(host)) co_return true;
    silent.push_back(host);
  }
  bool has_power = false;
  co_await for_each_index(silent.size(), kKnocksAtOnce, [&](size_t i) -> Task<> {
    if (!has_power && co_await cluster.fencing.knock(silent[i])) has_power = true;
  });
  co_return has_power;
}

// A list can be old, so those that have such a domain by their lists are asked too, and those that
// have announced a new list. All hosts of a site may boot at once, and so no boot asks the whole
// fleet without cause.
Names hosts_to_ask(const ClusterView& cluster, const Names& uuids, const std::string& caller,
                   bool asks_all) {
  Names hosts = fleet_of(cluster);
  std::erase_if(hosts, [&](const std::string& host) {
    const uint64_t digest = cluster.inventory.listing(host).digest;
    const bool has_changed = digest != 0 && digest != cluster.racks.health(host).inventory;
    return is_booting(cluster, host) || !(asks_all || has_changed);
  });
  for (const std::string& uuid : uuids) hosts.merge(cluster.inventory.hosts_with(uuid));
  std::erase_if(hosts, [&](auto& host) { return host == caller || !cluster.racks.live(host); });
  return hosts;
}

// RUNS or MAY_RUN, if another host runs it or did when it last answered.
std::optional<Objection::Kind> find_runner(const ClusterView& cluster, const HostSurvey& survey,
                                           LastSeen& seen, const std::string& uuid,
                                           const std::string& caller) {
  // In the pause of a move, it runs on no host.
  const proto::GuestRecord* moving = cluster.ledger.guests.find(cluster.records.moving_as(uuid));
  if (!holders_of(uuid, survey).running.empty() ||
      (moving != nullptr && moving->owner() != caller &&
       !moving->definition().libvirt().is_shut_off()))
    return Objection::RUNS;
  Holders listed = seen.holders_of(uuid).without({caller});
  listed.running.merge(listed.last_ran);
  // If the caller has run it since, that list is from before it came there.
  const auto may_run_it = [&](const std::string& host) {
    return !survey.of(host).listing &&
           cluster.inventory.listing(host).domains.at(uuid).later_on != caller;
  };
  if (std::ranges::any_of(listed.running, may_run_it)) return Objection::MAY_RUN;
  return std::nullopt;
}

std::optional<Objection::Kind> judge(const History& history, const proto::BootDisks& disks) {
  if (!history.own && history.has_ended_elsewhere) return Objection::RAN_LAST;
  // A later definition is an edit that no list has had.
  if (history.own && history.own->disks().digest() != 0 &&
      disks.digest() != history.own->disks().digest() &&
      disks.defined_unix_ns() < history.own->disks().defined_unix_ns())
    return Objection::OLD_DEFINITION;
  if (history.is_on_unheard_host || history.is_starting_elsewhere) return Objection::UNKNOWN;
  return std::nullopt;
}

}  // namespace

Task<proto::Objections> active_elsewhere(Coordinator& coordinator, AskAutostarts asked,
                                         std::string caller) {
  if (asked.domains_size() > Listing::kMaxDomains)
    throw Error(Error::kInvalid, "a host can have at most {} domains", Listing::kMaxDomains);
  Names uuids;
  for (const auto& domain : asked.domains()) {
    if (!ledger::is_uuid(domain.uuid())) throw Error(Error::kInvalid, "that is not a UUID");
    uuids.insert(domain.uuid());
  }
  const auto reconciler = co_await coordinator.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const bool starts = asked.moment() != AskAutostarts::NEXT_BOOT;
  const bool is_late = asked.moment() == AskAutostarts::AFTER_BOOT;
  const bool needs_all = starts && may_have_been_restarted(cluster, caller);
  bool lacks_answers = starts && co_await is_any_unlisted(cluster, caller, needs_all);
  const HostSurvey survey = co_await survey_hosts(
      cluster, hosts_to_ask(cluster, uuids, caller, needs_all && !lacks_answers));
  lacks_answers |= starts && !holders_of("", survey).silent.empty();
  LastSeen seen(cluster);
  auto histories = histories_of(cluster, uuids, caller);
  proto::Objections reply;
  for (const AskAutostarts::Domain& domain : asked.domains()) {
    const History& history = histories[domain.uuid()];
    auto kind = find_runner(cluster, survey, seen, domain.uuid(), caller);
    if (!kind && !history.own && history.is_on_unheard_host) kind = Objection::MAY_RUN;
    if (!kind && starts) kind = judge(history, domain.disks());
    if (is_late && kind.value_or(Objection::UNKNOWN) == Objection::UNKNOWN &&
        cluster.records.cordoned(caller))
      kind = Objection::CORDONED;
    if (!kind && lacks_answers) kind = Objection::UNKNOWN;
    if (!kind) continue;
    uuids.erase(domain.uuid());
    Objection& objection = *reply.add_objections();
    objection.set_uuid(domain.uuid());
    objection.set_kind(*kind);
  }
  if (starts && (!is_late || !uuids.empty()))
    cluster.allowed_autostarts[caller] = {std::move(uuids), now(), !is_late};
  co_return reply;
}

}  // namespace gangway::control

#include "control/safety/sightings.h"

#include "control/fleet/holders.h"
#include "control/safety/safety.h"
#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

using ledger::Route;

constexpr int kMaxGone = 500;  // they go into the drain's record
constexpr int kMaxRounds = 4;  // of questions, for guests that keep moving

// Asks hosts, which brings the coordinator's lists up to date, and then finds guests in those.
class Look {
 public:
  explicit Look(ClusterView& cluster) : cluster_(cluster) {}

  Task<> ask(Names hosts) {
    std::erase_if(hosts, [&](auto& host) { return asked_.contains(host) && !has_answered(host); });
    SafetyEvidence evidence = co_await ask_libvirts(cluster_, hosts);
    for (const std::string& host : hosts) {
      asked_[host] = std::move(evidence.survey.answers[host]);
      roll_.running.erase(host);
    }
    roll_.running.merge(evidence.processes.running);
    unheard_.clear();
    for (const Rosters::Missing& each : cluster_.rosters.missing()) {
      if (!each.is_down) unheard_[each.domain.uuid()] = each.host;
    }
  }

  bool has_asked(const Names& hosts) const {
    return std::ranges::all_of(hosts, [&](auto& host) { return asked_.contains(host); });
  }

  // The hosts whose answers tell whether the guest runs.
  Names witnesses_of(const Route& route) const {
    if (const std::string host = runner_of(route); !host.empty()) return {host};
    if (route.uuid().empty()) return {};
    Names hosts = cluster_.inventory.hosts_with(route.uuid());
    // A coordinator that has not heard from a host lists none of its domains.
    const proto::MoveRecord* move = cluster_.ledger.last_move_of(route.uuid());
    for (const std::string& host : {move != nullptr ? move->domain().keeper() : route.source(),
                                    value_at(unheard_, route.uuid())}) {
      if (!cluster_.inventory.knows(host) || cluster_.ledger.hosts.unreadable().contains(host))
        hosts.insert(host);
    }
    std::erase_if(hosts, [&](auto& host) { return cluster_.fencing.is_known_off(host); });
    return hosts;
  }

  Sighting find(const Route& route) const {
    if (route.guest().empty() || cluster_.ledger.guests.unreadable().contains(route.guest()))
      return {route, Sighting::kUnknown};
    for (const std::string& host : witnesses_of(route)) {
      if (!has_answered(host)) return {route, Sighting::kUnknown, host};
    }
    const std::string host = runner_of(route);
    if (host.empty()) return {route, Sighting::kStopped};
    if (!cluster_.records.is_in(route.destination(), host))
      return {route, Sighting::kElsewhere, host};
    const bool runs = route.uuid().empty() ? runs_by_name(*cluster_.records.guest(route.guest()))
                                           : has_process(host, route.uuid());
    return runs ? Sighting{route, Sighting::kArrived, host} : Sighting{route, Sighting::kStopped};
  }

 private:
  bool has_answered(const std::string& host) const { return roll_.running.contains(host); }

  std::string runner_of(const Route& route) const {
    if (!route.uuid().empty()) return host_that_runs(cluster_, route.guest(), route.uuid());
    const proto::GuestRecord* guest = cluster_.records.guest(route.guest());
    return guest != nullptr ? guest->owner() : "";
  }

  bool has_process(const std::string& host, const std::string& uuid) const {
    return asked_.at(host).listing->has_process_of(uuid);
  }

  bool runs_by_name(const proto::GuestRecord& guest) const {
    const std::string& uuid = guest.definition().libvirt().uuid();
    return uuid.empty() ? roll_.runs(guest) : has_process(guest.owner(), uuid);
  }

  ClusterView& cluster_;
  std::map<std::string, HostAnswer> asked_;
  RollCall roll_;
  std::map<std::string, std::string> unheard_;  // by UUID: the host that ran it in an earlier term
};

std::string describe(const Sighting& seen) {
  if (seen.kind == Sighting::kStopped) return "no host lists it as running";
  if (seen.kind == Sighting::kElsewhere) return "it runs on " + seen.host;
  if (!seen.host.empty()) return seen.host + " has not said whether it runs it";
  if (!seen.route.guest().empty()) return "its record is unreadable; see docs/store.md";
  return fmt::format(
      "the store was restored from a backup, and does not know which guests left {} after that "
      "backup; bring those back with `gangway vm move`",
      seen.route.destination());
}

}  // namespace

// A guest that is not where the lists had it may just have been started or migrated anywhere. So
// there is a second round, and it asks all hosts before a domain counts as stopped. A guest may
// move or stop in that round too, so more follow while they need a host that has not been asked.
Task<Sightings> look_at_guests(ClusterView& cluster, proto::DrainRecord drain) {
  Sightings sightings;
  if (drain.routes().empty()) co_return sightings;
  co_await cluster.await_polled();
  Look look(cluster);
  Names hosts;
  for (const Route& route : drain.routes()) hosts.merge(look.witnesses_of(route));
  for (int round = 0; round < kMaxRounds; ++round) {
    if (round == 1 ? hosts.empty() : round > 1 && look.has_asked(hosts)) break;
    co_await look.ask(std::exchange(hosts, {}));
    sightings.clear();
    bool lacks_domain = false, lacks_answer = false;
    for (const Route& route : drain.routes()) {
      const Sighting& seen = sightings.emplace_back(look.find(route));
      if (seen.kind != Sighting::kArrived) hosts.merge(look.witnesses_of(route));
      lacks_domain |= seen.kind == Sighting::kStopped && !route.uuid().empty();
      lacks_answer |= seen.kind == Sighting::kUnknown && !cluster.racks.live(seen.host);
    }
    if (!lacks_domain || lacks_answer) continue;
    for (const std::string& host : fleet_of(cluster)) {
      if (cluster.racks.live(host)) hosts.insert(host);
    }
  }
  co_return sightings;
}

Task<Sightings> look_at_guests_without_moves(ClusterView& cluster, proto::DrainRecord draft) {
  auto& routes = *draft.mutable_routes();
  const auto has_move = [](const Route& route) { return !route.source().empty(); };
  routes.erase(std::remove_if(routes.begin(), routes.end(), has_move), routes.end());
  const Sightings sightings = co_await look_at_guests(cluster, draft);
  for (const Sighting& seen : sightings) {
    if (seen.kind != Sighting::kUnknown || seen.host.empty()) continue;
    if (draft.kind() == proto::DrainRecord::MOVE_GUESTS) {
      throw Error(
          Error::kConflict,
          "{} was last seen on {}, which has not said that it still runs it; see `gangway status`",
          seen.route.guest(), seen.host);
    }
    throw Error(Error::kConflict,
                "{0} went to {1}, which has not said what it runs; bring that host back, or run "
                "`gangway host confirm-off {1}` if it has lost power, or leave out --return",
                seen.route.guest(), seen.host);
  }
  co_return sightings;
}

google::protobuf::RepeatedPtrField<api::Straggler> gone_guests(const Records& records,
                                                               const Sightings& sightings,
                                                               const api::Drain& progress) {
  Names named;
  for (const auto* list : {&progress.refusals(), &progress.unknown()}) {
    for (const api::Straggler& each : *list) named.insert(each.guest());
  }
  std::map<std::string, std::string> moved_to;
  for (const std::string& name : records.moves_of(progress.id())) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    if (!progress.id().empty() && move.outcome() == proto::MoveRecord::COMMITTED)
      moved_to[move.guest()] = move.destination();
  }
  google::protobuf::RepeatedPtrField<api::Straggler> gone;
  // Those that have stopped come last, since a return succeeds without them.
  for (const auto kind : {Sighting::kElsewhere, Sighting::kUnknown, Sighting::kStopped}) {
    for (const Sighting& seen : sightings) {
      if (seen.kind != kind || named.contains(seen.route.guest())) continue;
      api::Straggler& entry = *gone.Add();
      entry.set_guest(seen.route.guest());
      if (kind != Sighting::kStopped) entry.set_source(seen.host.empty() ? "?" : seen.host);
      entry.set_destination(value_at(moved_to, seen.route.guest()));
      entry.set_reason(describe(seen));
    }
  }
  return gone;
}

void update_gone_guests(const Records& records, const Sightings& sightings, api::Drain& progress) {
  *progress.mutable_gone() = gone_guests(records, sightings, progress);
  ledger::cut_short(progress, "gone", progress.mutable_gone(), kMaxGone);
}

std::string awaited_answer(const Sightings& sightings) {
  for (const Sighting& seen : sightings) {
    if (seen.kind == Sighting::kUnknown && !seen.host.empty())
      return fmt::format("{} to say whether it runs {}", seen.host, seen.route.guest());
  }
  return "";
}

}  // namespace gangway::control

#include "control/drain/losses.h"

#include "control/fleet/roll_call.h"
#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

constexpr int kMaxNamed = 500;  // they go into the drain's record

const std::string& uuid_of(const proto::MoveRecord& move) {
  return move.domain().definition().libvirt().uuid();
}

// The UUIDs of the domains that this drain has taken off that host.
Names handed_over_from(const Records& records, const std::string& drain, const std::string& host) {
  Names uuids;
  for (const std::string& name : records.moves_of(drain)) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    if (move.source() == host && move.domain().keeper() != host && move.handed_over_unix_ms() != 0)
      uuids.insert(uuid_of(move));
  }
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *records.guest(name);
    if (guest.uncommitted().move().source() == host)
      uuids.insert(guest.definition().libvirt().uuid());
  }
  return uuids;
}

// Whether the move that the domain was in has failed with its host. A later one may have taken it.
bool has_lost_its_move(const Records& records, const std::string& drain, const std::string& host,
                       const Rosters::Domain& lost) {
  return std::ranges::any_of(records.moves_of(drain), [&](const std::string& name) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    return uuid_of(move) == lost.uuid() && move.source() == host &&
           move.handed_over_unix_ms() == 0 &&
           records.ledger.moves.revision(name) > lost.lost_after();
  });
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

}  // namespace

// The moves whose domains were running at their destinations when those were last heard from.
std::vector<const proto::MoveRecord*> Losses::arrivals() const {
  std::vector<const proto::MoveRecord*> moves;
  for (const std::string& name : cluster_.records.moves_of(drain_.gang().id())) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    if (move.outcome() != proto::MoveRecord::COMMITTED || !move.has_domain() ||
        cluster_.ledger.last_move_of(uuid_of(move)) != &move)
      continue;
    const std::string host = host_that_runs(cluster_, move.guest(), uuid_of(move));
    const auto& last_seen = cluster_.rosters.of(move.destination()).active();
    if (host.empty() ? std::ranges::count(last_seen, uuid_of(move), &Rosters::Domain::uuid) > 0
                     : host == move.destination())
      moves.push_back(&move);
  }
  return moves;
}

bool Losses::is_silent(const std::string& host) const {
  const auto answer = answered_.find(host);
  return cluster_.racks.unreachable(host) || (answer != answered_.end() && !answer->second);
}

Task<> Losses::ask_destinations() {
  Names hosts;
  for (const proto::MoveRecord* move : arrivals()) {
    if (!value_at(answered_, move->destination())) hosts.insert(move->destination());
  }
  if (hosts.empty()) co_return;
  const RollCall roll = co_await call_roll(cluster_, hosts);
  for (const std::string& host : hosts) answered_[host] = roll.running.contains(host);
}

std::string Losses::awaited_destination() const {
  for (const proto::MoveRecord* move : arrivals()) {
    if (is_silent(move->destination())) {
      return fmt::format(
          "{0}, which has taken {1}, to answer; if it has lost power, run `gangway host "
          "confirm-off {0}`",
          move->destination(), move->guest());
    }
  }
  return "";
}

void Losses::add_to(api::Drain& progress) const {
  Names named;
  const auto add = [&](const std::string& guest, const std::string& uuid, const std::string& host,
                       const std::string& reason) {
    if (!uuid.empty() && !named.insert(uuid).second) return;
    const std::string runs_on = uuid.empty() ? "" : host_that_runs(cluster_, guest, uuid);
    progress.mutable_moves()->set_lost(progress.moves().lost() + runs_on.empty());
    api::Straggler& entry = *progress.add_lost();
    entry.set_guest(guest);
    entry.set_source(host);
    entry.set_destination(runs_on);
    entry.set_reason(reason);
  };
  const auto add_unknown = [&](const std::string& guest, const std::string& host,
                               const std::string& reason) {
    progress.mutable_moves()->set_unknown(progress.moves().unknown() + 1);
    api::Straggler& entry = *progress.add_unknown();
    entry.set_guest(guest);
    entry.set_source(host);
    entry.set_reason(reason);
  };
  const Records& records = cluster_.records;
  const std::string unaccounted = cluster_.rosters.unaccounted_host();
  for (const std::string& host : records.sources_of(drain_)) {
    const auto& lost = cluster_.rosters.of(host).lost();
    if (lost.empty()) continue;
    const Names moved = handed_over_from(records, drain_.gang().id(), host);
    for (const Rosters::Domain& domain : lost) {
      if (domain.by_move() || domain.lost_after() <= drain_.started_after()) continue;
      const bool had_left = domain.is_moving() && moved.contains(domain.uuid()) &&
                            !has_lost_its_move(records, drain_.gang().id(), host, domain);
      if (domain.guest().empty()) {
        add("", "", host, host + " went down before it had listed them");
      } else if (records.evicts(drain_, domain.guest(), host) && !had_left) {
        const std::string reason = roster::describe_loss(domain, host);
        if (!domain.is_outdated() || unaccounted.empty() ||
            !host_that_runs(cluster_, domain.guest(), domain.uuid()).empty()) {
          add(domain.guest(), domain.uuid(), host, reason);
        } else if (named.insert(domain.uuid()).second) {
          add_unknown(domain.guest(), host, reason + roster::describe_doubt(unaccounted));
        }
      }
    }
  }
  for (const std::string& name : records.moves_of(drain_.gang().id())) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    if (went_down_after_commit(cluster_, move))
      add(move.guest(), uuid_of(move), move.destination(),
          "it went down with " + move.destination());
    if (move.handed_over_unix_ms() == 0 || !move.domain().is_shut_off()) continue;
    add(move.guest(), uuid_of(move), move.destination(),
        fmt::format("it went down in its move to {}; see `gangway events`", move.destination()));
  }
  for (const proto::MoveRecord* move : arrivals()) {
    if (!is_silent(move->destination()) || named.contains(uuid_of(*move))) continue;
    add_unknown(move->guest(), move->destination(),
                fmt::format("it has moved to {0}, which no longer answers; if that host has lost "
                            "power, run `gangway "
                            "host confirm-off {0}`",
                            move->destination()));
  }
  ledger::cut_short(progress, "lost", progress.mutable_lost(), kMaxNamed);
  ledger::cut_short(progress, "unknown", progress.mutable_unknown(), kMaxNamed);
}

}  // namespace gangway::control

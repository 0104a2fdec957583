#include "control/drain/ask_nova_ahead.h"

#include "control/nova/nova.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using Manager = LeavingGuest::Manager;
using Refusal = NovaMigration::Refusal;

// Nova takes about 5 s to prepare a move, and its instance cannot be rebooted from then on. So it
// is asked for as many as a rack may start in that time, and no more.
constexpr size_t kAheadInRack = 16;
constexpr size_t kLeastAheadOnHost = 2;
constexpr Duration kAskAgain = 2s;
constexpr int kRefusalsOfHost = 3;  // one may be an accident of Neutron's or Cinder's
constexpr char kOfScheduler[] = "No valid host";

proto::MoveRecord as_abort(const LeavingGuest& entry, const std::string& destination,
                           proto::MoveRecord::AbortCause cause, const std::string& reason) {
  proto::MoveRecord move;
  move.set_guest(entry.name);
  move.set_source(entry.source);
  move.set_destination(destination);
  move.set_outcome(proto::MoveRecord::ABORTED);
  move.set_abort_cause(cause);
  move.set_reason(reason);
  return move;
}

void note_refusal(DrainState& state, LeavingGuest& entry, const std::string& destination,
                  const Refusal& refusal) {
  if (entry.stage != Stage::kWaiting || refusal.of == Refusal::kNothing) return;
  spdlog::warn("Nova has not migrated it: {}: guest={} drain={}", refusal.reason, entry.name,
               state.id());
  const std::string has_pages = entry.retry.last_destination;
  if (refusal.of == Refusal::kTheMoment) {
    entry.retry.last_failure = refusal.reason;
    entry.retry.not_before = now() + kAskAgain;
  } else if (refusal.of == Refusal::kTheGuest) {
    entry.note_abort(as_abort(entry, destination, proto::MoveRecord::UNMOVABLE, refusal.reason),
                     /*undisturbed=*/false);
  } else if (refusal.of == Refusal::kTheDestination) {
    const auto move = as_abort(entry, destination, proto::MoveRecord::NO_ROOM, refusal.reason);
    // The search for a host that Nova's scheduler accepts is progress. RetryPolicy bounds it.
    if (refusal.reason.find(kOfScheduler) != std::string::npos &&
        !has(entry.retry.failed_hosts(), destination)) {
      state.stall.restart(now());
    }
    entry.note_abort(move, /*undisturbed=*/false);
    state.failing.note_decided(move, now());
    if (std::ranges::count(entry.retry.failed_hosts(), destination) >= kRefusalsOfHost)
      state.survey.hosts().rule_out(entry.name, destination, "is refused: " + refusal.reason);
  }
  entry.retry.last_destination = has_pages;
}

// A new coordinator's first plan has yet to confirm the destination.
bool is_unwanted(const LeavingGuest& entry, const NovaMigration& migration) {
  if (entry.stage == Stage::kMoving) return false;
  if (entry.stage != Stage::kWaiting && entry.stage != Stage::kOrdered) return true;
  if (entry.retry.given_up() || entry.source != migration.record.source()) return true;
  if (entry.destination.empty()) return !entry.no_place.empty() || !entry.pause_unfit.empty();
  return entry.destination != migration.record.destination();
}

Manager follow(DrainState& state, LeavingGuest& entry) {
  const ClusterView& cluster = state.cluster;
  if (NovaMigration* migration = cluster.nova->migration_of(entry.name)) {
    const bool is_own = migration->record.drain() == state.id();
    if (is_own && is_unwanted(entry, *migration)) migration->withdraw();
    return is_own && migration->is_ready() ? Manager::kReady : Manager::kBusy;
  }
  if (entry.stage == Stage::kGone) {
    if (entry.manager != Manager::kNone) state.stall.restart(now());
    return Manager::kNone;
  }
  const proto::GuestRecord* guest = cluster.records.guest(entry.name);
  if (guest == nullptr || !ledger::has_driver(guest->definition())) return Manager::kNone;
  const auto& last = value_at(cluster.ledger.nova.readable(), guest->definition().libvirt().uuid());
  if (last.record.was_aborted() && last.record.drain() == state.id() && !entry.retry.given_up())
    note_refusal(state, entry, "", {Refusal::kTheGuest, "its migration was aborted through Nova"});
  if (entry.stage == Stage::kWaiting && entry.manager >= Manager::kBusy) {
    entry.destination.clear();  // plans have kept to the one that Nova had prepared
    state.invalidate_plan();
  }
  return Manager::kUnasked;
}

bool may_ask(DrainState& state, const LeavingGuest& entry) {
  const ClusterView& cluster = state.cluster;
  return !entry.destination.empty() && !entry.retry.given_up() && now() >= entry.retry.not_before &&
         (!entry.is_retry() || state.stall.allows_retries()) && cluster.racks.live(entry.source) &&
         cluster.takes_guests(entry.destination) &&
         !cluster.nova->cordons.lags_at(entry.destination) &&
         !cluster.has_yet_to_settle(entry.name, entry.source) &&
         !cluster.has_yet_to_settle(entry.name, entry.destination) &&
         state.survey.hosts().may_start(entry.name, entry.destination);
}

void ask(DrainState& state, LeavingGuest& entry) {
  Nova& nova = *state.cluster.nova;
  const auto migration = nova.add_migration(state.id(), entry.name, entry.destination);
  if (!migration) return;
  entry.manager = Manager::kBusy;
  state.start_task("asking Nova to migrate " + entry.name, [&, migration]() -> Task<> {
    const Refusal refusal = co_await migration->ask_and_follow();
    note_refusal(state, entry, migration->record.destination(), refusal);
    nova.remove_migration(entry.name);
  });
}

}  // namespace

void ask_nova_ahead(DrainState& state) {
  if (!state.cluster.nova) return;
  std::map<std::string_view, size_t> ahead;  // by host, if it has an instance that waits
  for (auto& [name, entry] : state.guests) {
    entry.manager = follow(state, entry);
    if (entry.manager == Manager::kNone ||
        (entry.stage != Stage::kWaiting && entry.stage != Stage::kOrdered))
      continue;
    const NovaMigration* migration = state.cluster.nova->migration_of(name);
    ahead[entry.source] += migration != nullptr && migration->is_wanted();
  }
  if (state.record.state() != proto::DrainRecord::RUNNING || state.closing.is_running() ||
      state.is_planning()) {
    return;
  }
  for (auto& [rack, source] : state.sources) {
    const size_t hosts = std::ranges::count_if(state.cluster.records.hosts_in(rack),
                                               [&](auto& host) { return ahead.contains(host); });
    if (hosts == 0) continue;
    for (LeavingGuest* entry : source.queue) {
      if (entry->stage != Stage::kWaiting || entry->manager != Manager::kUnasked ||
          ahead[entry->source] >= std::max(kLeastAheadOnHost, kAheadInRack / hosts) ||
          !may_ask(state, *entry)) {
        continue;
      }
      ask(state, *entry);
      ahead[entry->source] += entry->manager == Manager::kBusy;
    }
  }
}

}  // namespace gangway::control

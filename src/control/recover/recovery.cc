#include "control/recover/recovery.h"

#include "control/fleet/accepted_store.h"
#include "control/fleet/silence.h"
#include "control/recover/restart_host.h"
#include "control/state/stall_clock.h"
#include "ledger/rules/rack_identity.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using State = proto::GuestRecord;

constexpr Duration kLookAgain = 250ms;
constexpr Duration kRemindInterval = 2s;
constexpr Duration kUnstarted = 3s;
// After a power cut hosts come back one by one, and a better one may be about to.
constexpr Duration kWaitForBetterHost = 10s;

// A guest that keeps dying is restarted ever more slowly, until it has stayed up for a while.
constexpr Duration kFirstBackoff = 250ms;
constexpr uint32_t kMaxDoublings = 7;
constexpr Duration kStayedUp = 60s;

bool can_restore(const proto::GuestRecord& guest) {
  return guest.has_image() && guest.image().restorable();
}

bool is_down(const proto::GuestRecord& guest) {
  return guest.state() == State::FAILED ||
         (guest.state() == State::STOPPED && !guest.has_uncommitted());
}

// Returns a guest that has come too near to this one's destination for their group, or nothing.
std::string member_in_the_way(const ClusterView& cluster, const std::string& name,
                              const proto::GuestRecord& guest) {
  const Records& records = cluster.records;
  const std::string &group = guest.definition().group(), &to = guest.move().destination();
  if (records.groups.find(group) == nullptr || !cluster.is_exclusive(group)) return "";
  for (const auto& [host, count] : records.hosts_of_group(group)) {
    const bool is_near = cluster.wants_separate_racks(group)
                             ? ledger::is_one_rack(records.rack_of(host), records.rack_of(to))
                             : host == to;
    const uint32_t own = host == to || host == guest.owner() ? 1 : 0;
    if (!is_near || count <= own) continue;
    for (const std::string& each : records.guests_of(host)) {
      const proto::GuestRecord* other = records.guest(each);
      if (each != name && other != nullptr && other->owner() == host &&
          other->definition().group() == group)
        return each;
    }
  }
  return "";
}

}  // namespace

void Recovery::step(const Changes& changes, const std::vector<const std::string*>& affected) {
  for (const std::string* name : affected) {
    const auto* guest = cluster_.ledger.guests.find(*name);
    // An administrator's word is about one loss, and so are the hosts' failures.
    const auto known = cases_.find(*name);
    if (known != cases_.end() && (guest == nullptr || guest->state() == State::RUNNING)) {
      known->second.insisted_by.clear();
      known->second.failed_on.clear();
    }
    if (guest != nullptr && !is_healthy(*guest)) queue_.add(*name);
  }
  if (changes.drains || changes.places) {
    for (const auto& name : cluster_.records.moving()) queue_.add(name);
  }
  // The ends of a move may not know that somebody else has ended it.
  for (const auto& name : changes.moves) {
    const auto* move = cluster_.ledger.moves.find(name);
    if (move == nullptr || move->outcome() == proto::MoveRecord::NEVER_OPENED) continue;
    // DomainTroubles tells those ends that have yet to settle it.
    if (move->has_domain() && move->outcome() == proto::MoveRecord::COMMITTED) continue;
    cluster_.racks.request_reconcile(move->source(), move->guest());
    if (move->outcome() != proto::MoveRecord::COMMITTED) {
      cluster_.racks.request_reconcile(move->destination(), move->guest());
    }
  }
  if (cluster_.racks.all_polled()) queue_.step();
}

bool Recovery::is_healthy(const proto::GuestRecord& guest) const {
  return guest.state() == State::RUNNING && !guest.has_move() && !guest.has_restart() &&
         !cluster_.racks.unreachable(guest.owner()) && cluster_.fencing.evidence(guest).empty();
}

Recovery::Again Recovery::reconcile(const std::string& name) {
  const auto* guest = cluster_.ledger.guests.find(name);
  if (guest == nullptr || is_healthy(*guest)) {
    if (guest != nullptr && now() < value_at(cases_, name).restarted + kStayedUp) return kStayedUp;
    cases_.erase(name);
    return {};
  }
  if (guest->definition().has_libvirt())  // UncommittedMoves sees to it after the handover
    return guest->has_move() ? check_move(name, *guest) : Again();
  if (log_outcome(name, *guest)) return {};
  if (guest->state() == State::FAILED) {
    // An earlier release gave up after four tries.
    if (can_restore(*guest) && !guest->image().hosts().empty())
      queue_.write(name, ledger::try_again(*guest));
    return {};
  }
  const std::string evidence = cluster_.fencing.evidence(*guest);
  if (guest->state() == State::DELETING && !evidence.empty()) {
    queue_.write(name, ledger::finish_delete(*guest));
    return {};
  }
  if (guest->state() == State::STOPPED || !evidence.empty()) {
    // The right store may say that it runs on another host.
    if (ledger::is_disputed(cluster_.ledger)) return wait_for_trusted_store(name);
    if (guest->state() == State::STOPPED) return restart(name, *guest);
    ledger::Effect stopped = ledger::mark_stopped(*guest, evidence, unix_ms());
    const proto::PowerRecord& power = cluster_.fencing.power_of(guest->owner(), guest->boot_id());
    if (power.has_from_backup())
      *stopped.guest->mutable_restart()->mutable_from_backup() = power.from_backup();
    queue_.write(name, std::move(stopped));
    return {};
  }
  if (guest->has_move()) return check_move(name, *guest);
  if (guest->state() != State::RUNNING) return remind_owner(name, *guest);
  return kLookAgain;
}

// Writes the events of a restart whose first try has failed: one for that, and one when it runs.
// The tries in between have none, since they may go on for days.
bool Recovery::log_outcome(const std::string& name, const proto::GuestRecord& guest) {
  const proto::Restart& restart = guest.restart();
  if (!guest.has_restart()) return false;
  Event event{.subject = name, .drain = drain_of_(name)};
  ledger::Effect logged{.guest = guest};
  if (!restart.failure().empty() && !restart.failure_is_logged()) {
    event.kind = kNotStarted;
    event.text = ledger::trouble_of(guest);
    logged.guest->mutable_restart()->set_failure_is_logged(true);
  } else if (restart.started_from() != State::RUNNING) {
    event.kind = restart.started_from() == State::RESTORING ? kRestored : kRebooted;
    event.text = fmt::format("on {}, because {}", guest.owner(), ledger::cause_of_loss(guest));
    logged.guest->clear_restart();
  } else {
    return false;
  }
  queue_.write(name, std::move(logged), std::move(event));
  return true;
}

Recovery::Again Recovery::check_move(const std::string& name, const proto::GuestRecord& guest) {
  const proto::OpenedMove& move = guest.move();
  const auto abort = [&](proto::MoveRecord::AbortCause abort_cause,
                         const std::string& reason) -> Again {
    spdlog::info("aborting the move of {}: {} (drain={} move={})", name, reason, move.gang(),
                 ledger::move_name(move.id()));
    queue_.write(name, ledger::abort_move(guest, move.id(), abort_cause, reason, unix_ms()));
    return {};
  };
  if (guest.definition().has_libvirt()) {
    // An abort tells the source to keep the domain. The right store may have handed it over.
    if (ledger::is_disputed(cluster_.ledger) || ledger::is_on_probation(cluster_.ledger))
      return kLookAgain;
    if (const std::string loss = cluster_.fencing.evidence(guest); !loss.empty())
      return abort(proto::MoveRecord::FAULT, loss);
  }
  const auto* drain = cluster_.ledger.drains.find(move.gang());
  if (drain != nullptr && drain->state() == proto::DrainRecord::CLOSING) {
    return abort(proto::MoveRecord::CANCELLED, std::string(kStalled));
  }
  if (drain == nullptr || drain->state() != proto::DrainRecord::RUNNING) {
    const bool paused = drain != nullptr && drain->state() == proto::DrainRecord::PAUSED;
    return abort(proto::MoveRecord::CANCELLED,
                 paused ? "the drain was paused" : "the drain was cancelled");
  }
  if (cluster_.records.cordoned(move.destination())) {
    return abort(proto::MoveRecord::CANCELLED, move.destination() + " was cordoned");
  }
  if (const std::string why = why_not_outwaited(cluster_, guest); !why.empty())
    return abort(proto::MoveRecord::FAULT, why);
  if (const std::string other = member_in_the_way(cluster_, name, guest); !other.empty())
    return abort(proto::MoveRecord::NO_ROOM,
                 other + ", of its group, has come too near to its destination");

  auto& since = cases_[name].unstarted_since;
  if (cluster_.racks.progress(cluster_.records.rack_of(guest.owner()), move.id()) != nullptr) {
    since.reset();
  } else if (!since) {
    since = now();
  } else if (now() > *since + kUnstarted) {
    since = now();
    cluster_.racks.request_reconcile(guest.owner(), name);
  }
  return 1s;
}

Recovery::Again Recovery::remind_owner(const std::string& name, const proto::GuestRecord& guest) {
  Case& known = cases_[name];
  const etcd::Revision revision = cluster_.ledger.guests.revision(name);
  if (known.reminded_revision != revision || now() >= known.reminded_at + kRemindInterval) {
    known.reminded_revision = revision;
    known.reminded_at = now();
    cluster_.racks.request_reconcile(guest.owner(), name);
  }
  return kLookAgain;
}

Task<> Recovery::insist(std::string name, std::string actor) {
  cases_[name] = {.insisted_by = actor};
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* guest = cluster_.ledger.guests.find(name);
    if (guest == nullptr || guest->state() == State::RUNNING) cases_.erase(name);
    if (guest == nullptr || !is_down(*guest)) return {};
    ledger::Effect effect = ledger::try_again(*guest);
    const auto is_away = [&](const std::string& host) { return cluster_.racks.unreachable(host); };
    const bool is_out_of_reach =
        can_restore(*guest) && std::ranges::all_of(guest->image().hosts(), is_away);
    if (is_out_of_reach) effect.guest->clear_image();
    cluster_.records.stage(transaction, name, cluster_.ledger.guests.revision(name), effect);
    return Event{actor, "reboot", name, "",
                 is_out_of_reach ? "is to be booted without its image, which no live host has"
                                 : "is to be started without waiting for silent hosts"};
  });
  queue_.add(name);
  cluster_.term.wake();
}

Recovery::Again Recovery::restart(const std::string& name, const proto::GuestRecord& guest) {
  if (guest.has_uncommitted()) {
    // UncommittedMoves ends that move, at once unless the source is unreachable.
    const std::string& source = guest.uncommitted().move().source();
    if (!cluster_.racks.unreachable(source)) return kLookAgain;
    return wait_for(
        name, guest,
        fmt::format("{}, which has its paused instance, to answer or be known to be off", source));
  }
  const std::string cause = ledger::cause_of_loss(guest);
  Case& known = cases_[name];
  const bool is_insisted = !known.insisted_by.empty();
  for (const std::string& host : guest.restart().failed_on()) {
    std::erase(known.failed_on, host);
    known.failed_on.push_back(host);
  }
  if (known.restarts > 0) {
    const Duration backoff = kFirstBackoff * (1 << std::min(known.restarts - 1, kMaxDoublings));
    if (now() < known.restarted + backoff) return known.restarted + backoff - now();
  }
  std::string awaited = awaited_after_new_store(cluster_, guest, is_insisted);
  if (awaited.empty() && !is_insisted) awaited = awaited_of_unknown_hosts(cluster_, guest);
  if (!awaited.empty()) return wait_for(name, guest, awaited);

  const bool restore = can_restore(guest);
  const auto& holders = guest.image().hosts();
  const bool has_waited = known.stuck_since && now() > *known.stuck_since + kWaitForBetterHost;
  if (restore && holders.empty()) {
    // Two damaged replicas may yet be repaired from each other.
    const bool may_turn_up = std::ranges::any_of(guest.image().wanted(), [&](const auto& host) {
      return cluster_.has_failed_disk(host) || !cluster_.racks.live(host);
    });
    if (!has_waited || may_turn_up) return wait_for(name, guest, "a whole replica of its image");
    const std::string last_error = cause + ", and every replica of its image is lost";
    queue_.write(
        name, ledger::mark_failed(guest, last_error, unix_ms()),
        Event{.kind = "failed", .subject = name, .drain = drain_of_(name), .text = last_error});
    return {};
  }
  // While a rack has no leader, none of its hosts can be chosen. It is worth a short wait, because
  // a host in another rack would need the whole image across the core.
  const auto can_serve = [&](const std::string& host) {
    return cluster_.racks.live(host) && cluster_.racks.reachable(cluster_.records.rack_of(host));
  };
  if (restore && std::ranges::none_of(holders, can_serve)) {
    return wait_for(name, guest,
                    fmt::format("a host that has its image ({})", fmt::join(holders, ", ")));
  }
  const auto start = restore ? ledger::Start::kRestore : ledger::Start::kReboot;

  const std::string host = choose_host(cluster_, guest, start, {has_waited, known.failed_on});
  if (const std::string& group = guest.definition().group();
      host.empty() && cluster_.is_exclusive(group) && !cluster_.what_hides_group(group).empty()) {
    return wait_for(name, guest,
                    fmt::format("a host that is known to have no guest of its group; the store's "
                                "record {} is unreadable",
                                cluster_.what_hides_group(group)));
  }
  if (host.empty()) return wait_for(name, guest, "an uncordoned host with room for it");
  // A host that was off or wiped cannot tell a backup, by which a guest that runs may seem lost.
  if (ledger::is_on_probation(cluster_.ledger)) return kLookAgain;

  std::optional<Event> event;
  if (guest.restart().failure().empty()) {
    event = {.kind = std::string(restore ? kRestored : kRebooted),
             .subject = name,
             .drain = drain_of_(name),
             .text = fmt::format("on {}, because {}", host, cause)};
    if (is_insisted) event->actor = known.insisted_by;
  }
  known = {.restarts = known.restarts + 1,
           .restarted = now(),
           .insisted_by = known.insisted_by,
           .failed_on = known.failed_on};
  queue_.write(
      name,
      ledger::recover(guest, *cluster_.ledger.hosts.find(host), random_id(), start, unix_ms()),
      event, cluster_.reserve(host, guest.definition(), ClusterView::Purpose::kStart));
  return {};
}

Recovery::Again Recovery::wait_for_trusted_store(const std::string& name) {
  if (!std::exchange(cases_[name].awaits_store, true)) {
    cluster_.term.announce(
        {.kind = "down",
         .subject = name,
         .drain = drain_of_(name),
         .text = "it cannot be started until there is a store that the hosts trust"});
  }
  return kLookAgain;
}

// Says in the record what the guest waits for. The first wait after a loss also gets an event.
Recovery::Again Recovery::wait_for(const std::string& name, const proto::GuestRecord& guest,
                                   const std::string& what) {
  const std::string text = "it waits for " + what;
  auto& since = cases_[name].stuck_since;
  if (!since && guest.restart().failure().empty())
    cluster_.term.announce(
        {.kind = "down", .subject = name, .drain = drain_of_(name), .text = text});
  if (!since) since = now();
  if (const ledger::Effect effect = ledger::explain(guest, text); !effect.empty()) {
    queue_.write(name, effect);
    return {};
  }
  return now() < *since + kWaitForBetterHost ? kLookAgain : 2s;
}

}  // namespace gangway::control

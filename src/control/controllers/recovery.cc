#include "control/controllers/recovery.h"

#include "control/controllers/restart_host.h"
#include "control/drain/report.h"
#include "ledger/rules/domains.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using State = proto::GuestRecord;

constexpr Duration kLookAgain = 250ms;
constexpr Duration kRemindInterval = 2s;
constexpr Duration kDoubledAfter = 5s;
constexpr Duration kUnstarted = 3s;
constexpr Duration kTakeUpTime = 5s;  // a host that runs a domain has usually said so by then
constexpr Duration kLibvirtAnswerLife = 10s;
// After a power cut hosts come back one by one, and a better one may be about to.
constexpr Duration kWaitForBetterHost = 10s;

// A guest that keeps dying is restarted ever more slowly, until it has stayed up for a while.
constexpr Duration kFirstBackoff = 250ms;
constexpr uint32_t kMaxDoublings = 7;
constexpr Duration kStayedUp = 60s;
// An administrator has looked at the hosts as they are now.
constexpr Duration kInsistenceLife = 60s;

bool can_restore(const proto::GuestRecord& guest) {
  return guest.has_image() && guest.image().restorable();
}

}  // namespace

void Recovery::step(const Changes& changes, const std::vector<const std::string*>& affected) {
  for (const std::string* name : affected) {
    const auto* guest = cluster_.ledger.guests.find(*name);
    // An administrator's word is about one loss. Others may move the guest once it runs.
    const auto known = cases_.find(*name);
    if (known != cases_.end() && guest != nullptr && guest->state() == State::RUNNING)
      known->second.insisted_until = Time::min();
    if (guest != nullptr && !is_healthy(*guest)) queue_.add(*name);
  }
  if (changes.drains || changes.places) {
    for (const auto& name : cluster_.records.moving()) queue_.add(name);
  }
  // The ends of a move may not know that somebody else has ended it.
  for (const auto& name : changes.moves) {
    const auto* move = cluster_.ledger.moves.find(name);
    if (move == nullptr || move->outcome() == proto::MoveRecord::NEVER_OPENED) continue;
    cluster_.racks.request_reconcile(move->source(), move->guest());
    if (move->outcome() != proto::MoveRecord::COMMITTED) {
      cluster_.racks.request_reconcile(move->destination(), move->guest());
    }
  }
  if (cluster_.racks.all_polled()) queue_.step();
}

bool Recovery::is_healthy(const proto::GuestRecord& guest) const {
  return guest.state() == State::RUNNING && !guest.has_move() && !guest.has_restart() &&
         guest.also_runs_on().empty() && !cluster_.racks.unreachable(guest.owner()) &&
         fencing_.evidence(guest).empty();
}

Recovery::Again Recovery::reconcile(const std::string& name) {
  const auto* guest = cluster_.ledger.guests.find(name);
  if (guest == nullptr || is_healthy(*guest)) {
    if (guest != nullptr && now() < value_at(cases_, name).restarted + kStayedUp) return kStayedUp;
    cases_.erase(name);
    return {};
  }
  if (log_outcome(name, *guest)) return {};
  if (guest->state() == State::FAILED) {
    // An earlier release gave up after four tries.
    if (can_restore(*guest) && !guest->image().hosts().empty())
      queue_.write(name, ledger::try_again(*guest));
    return {};
  }
  const std::string evidence = fencing_.evidence(*guest);
  if (guest->state() == State::DELETING && !evidence.empty()) {
    queue_.write(name, ledger::finish_delete(*guest));
    return {};
  }
  if (guest->state() == State::STOPPED || !evidence.empty()) {
    // The right store may say that it runs on another host.
    if (ledger::is_disputed(cluster_.ledger)) return wait_for_trusted_store(name);
    if (guest->state() == State::STOPPED) return restart(name, *guest);
    if (leave_to_others(name, *guest, evidence)) return {};
    // A domain that was being started goes back to its home, in a new epoch.
    if (guest->state() == State::BOOTING && guest->definition().has_libvirt() &&
        !awaited_after_new_store(cluster_, fencing_, *guest).empty()) {
      return kLookAgain;
    }
    ledger::Effect stopped = ledger::mark_stopped(*guest, evidence, unix_ms());
    // A host that was only starting a domain had no definition to change.
    if (guest->definition().has_libvirt() && guest->state() != State::BOOTING &&
        (fencing_.is_unattended(guest->owner()) ||
         fencing_.power_of(guest->owner(), guest->boot_id()).unattended())) {
      stopped.guest->mutable_restart()->set_is_unconfirmed(true);
    }
    const proto::PowerRecord& power = fencing_.power_of(guest->owner(), guest->boot_id());
    if (power.has_from_backup())
      *stopped.guest->mutable_restart()->mutable_from_backup() = power.from_backup();
    queue_.write(name, std::move(stopped));
    return {};
  }
  cases_[name].stopped_since.reset();
  if (cluster_.racks.unreachable(guest->owner())) fencing_.probe(guest->owner());
  if (guest->has_move()) return check_move(name, *guest);
  if (guest->state() != State::RUNNING) return remind_owner(name, *guest);
  return guest->also_runs_on().empty() ? kLookAgain : check_second_copy(name, *guest);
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

// A claim is usually a migration by others, which the owner is about to report.
Recovery::Again Recovery::check_second_copy(const std::string& name,
                                            const proto::GuestRecord& guest) {
  Case& known = cases_[name];
  const DomainSearch::Result* found = search_.find(guest, known.claimed_since.value_or(Time()));
  if (found == nullptr) return kLookAgain;
  const std::string& other = guest.also_runs_on();
  const bool is_forgotten = cluster_.records.rack_of(other).empty();
  ledger::Effect effect{.guest = guest};
  if (!found->running.contains(guest.owner())) {
    known.claimed_since.reset();
  } else if (found->running.contains(other)) {
    if (!known.claimed_since) known.claimed_since = now();
    if (guest.is_doubled() || now() < *known.claimed_since + kDoubledAfter) return kRemindInterval;
    effect.guest->set_is_doubled(true);
    const std::string text = ledger::trouble_of(*effect.guest);
    queue_.write(name, effect, Event{.kind = "doubled", .subject = name, .text = text});
  } else if (found->answered->contains(other) || is_forgotten || fencing_.is_known_off(other)) {
    known.claimed_since.reset();
    effect.guest->clear_also_runs_on();
    effect.guest->clear_also_runs_in_boot();
    effect.guest->clear_is_doubled();
    queue_.write(name, effect);
  }
  return kRemindInterval;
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
  for (const auto& host : {guest.owner(), move.destination()}) {
    if (cluster_.racks.unreachable(host))
      return abort(proto::MoveRecord::FAULT, host + " is unreachable");
  }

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
  Case& known = cases_[name];
  known = {.insisted_by = actor, .insisted_until = now() + kInsistenceLife};
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* guest = cluster_.ledger.guests.find(name);
    if (guest == nullptr || !ledger::is_down(*guest)) return {};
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
  const bool is_insisted = now() < known.insisted_until;
  if (guest.restart().origin() == proto::Restart::MIGRATED && !is_insisted &&
      guest.restart().home().empty()) {
    return await_new_host(name, guest);
  }
  if (leave_to_others(name, guest, cause)) return {};
  if (known.restarts > 0) {
    const Duration backoff = kFirstBackoff * (1 << std::min(known.restarts - 1, kMaxDoublings));
    if (now() < known.restarted + backoff) return known.restarted + backoff - now();
  }
  if (!known.stopped_since) known.stopped_since = now();
  const RestartGate::Verdict verdict = gate_.judge(guest, *known.stopped_since, is_insisted);
  if (verdict.is_asking) return kLookAgain;
  if (!verdict.awaited.empty()) return wait_for(name, guest, verdict.awaited);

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

  const bool must_stay = !verdict.awaited_to_leave.empty();
  if (!must_stay) cluster_.libvirt.want(name, now() - kLibvirtAnswerLife);
  const std::string host = choose_host(
      cluster_, fencing_, guest, start,
      {.own = verdict.may_stay, .others = !must_stay, .has_waited = has_waited || must_stay});
  if (host.empty() && must_stay) return wait_for(name, guest, verdict.awaited_to_leave);
  // Its own host is no better than those that are being asked, if it has failed there.
  const bool has_failed_there = has(guest.restart().failed_on(), host);
  if ((host.empty() || has_failed_there) && !must_stay &&
      !cluster_.libvirt.knows(guest.definition())) {
    return kLookAgain;
  }
  if (const std::string& group = guest.definition().group();
      host.empty() && cluster_.is_exclusive(group) && !cluster_.what_hides_group(group).empty()) {
    return wait_for(name, guest,
                    fmt::format("a host that is known to have no guest of its group; the store's "
                                "record {} is unreadable",
                                cluster_.what_hides_group(group)));
  }
  if (host.empty() && guest.definition().has_libvirt())
    return wait_for(name, guest, awaited_host(cluster_, guest));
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
           .insisted_until = known.insisted_until};
  queue_.write(
      name,
      ledger::recover(guest, *cluster_.ledger.hosts.find(host), random_id(), start, unix_ms()),
      event, cluster_.reserve(host, guest.definition(), ClusterView::Purpose::kStart));
  return {};
}

// Nobody says where `virsh migrate` has taken a domain, and it may have left the cluster. So it is
// never started unasked. It only stays in the list while a silent host may have it.
Recovery::Again Recovery::await_new_host(const std::string& name, const proto::GuestRecord& guest) {
  auto& since = cases_[name].stopped_since;
  if (!since) since = now();
  const DomainSearch::Result* found = search_.find(guest, *since);
  if (found == nullptr) return kLookAgain;
  const auto can_take_up = [&](const auto& host) { return cluster_.libvirt.has_libvirt(host); };
  // After `virsh migrate --dname` that host has taken it up under another name.
  const auto will_take_up = [&](const std::string& host) {
    return can_take_up(host) &&
           std::ranges::none_of(cluster_.ledger.guests_of(host), [&](const std::string& other) {
             const proto::GuestRecord& record = *cluster_.ledger.guests.find(other);
             return record.owner() == host && record.state() == proto::GuestRecord::RUNNING &&
                    record.definition().libvirt().uuid() == guest.definition().libvirt().uuid();
           });
  };
  if (std::ranges::any_of(found->running, will_take_up)) return kLookAgain;
  for (const auto& [host, stored] : cluster_.ledger.hosts.all()) {
    if (!found->running.empty() || !can_take_up(host) || host == guest.owner()) continue;
    if (found->answered->contains(host)) continue;
    if (now() < *since + kTakeUpTime) return kLookAgain;
    return wait_for(name, guest,
                    fmt::format("{0} to say whether it was migrated there; if no host runs it or "
                                "will, run `gangway vm reboot {1}`, or `gangway vm delete {1}`",
                                host, name));
  }
  queue_.write(name, ledger::give_up_domain(guest, ledger::cause_of_loss(guest), unix_ms()));
  return {};
}

// Returns whether the domain is not Gangway's to start again, and then says so in its record.
bool Recovery::leave_to_others(const std::string& name, const proto::GuestRecord& guest,
                               const std::string& cause) {
  // What becomes of a guest whose move is not committed is decided first.
  if (!guest.definition().has_libvirt() || guest.has_uncommitted()) return false;
  const proto::LibvirtDomain& domain = guest.definition().libvirt();
  const auto write = [&](const ledger::Effect& effect, const std::string& text) {
    queue_.write(name, effect,
                 Event{.kind = "down", .subject = name, .drain = drain_of_(name), .text = text});
    return true;
  };
  const auto forget = [&](const std::string& why) {
    const std::string text = fmt::format("{}; it is not restarted, since {}", cause, why);
    return write(ledger::give_up_domain(guest, cause, unix_ms()), text);
  };
  if (!domain.manager().empty()) return forget(domain.manager() + " manages it");
  if (ledger::is_trial(guest.definition())) return forget("it was only for a trial");
  if (cluster_.settings.restart_domains && !domain.starts_unasked()) return false;
  // An administrator has asked for this restart, and a start that fails is tried again.
  if (now() < value_at(cases_, name).insisted_until || !guest.restart().home().empty())
    return false;
  // Its own host has returned, which would have started it only if it has autostart.
  if (guest.restart().origin() != proto::Restart::RECORD)
    return !domain.autostart() && forget("restart_domains is off");
  const std::string text =
      fmt::format("{}; it is not restarted, since {}", cause,
                  domain.starts_unasked() ? "its host would start it too when it returns"
                                          : "restart_domains is off");
  return write(ledger::mark_failed(guest, text, unix_ms()), text);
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

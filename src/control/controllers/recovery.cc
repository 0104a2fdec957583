#include "control/controllers/recovery.h"

#include <ranges>

#include "control/drain/report.h"
#include "ledger/rules/domains.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using State = proto::GuestRecord;

constexpr Duration kLookAgain = 250ms;
constexpr Duration kRemindInterval = 2s;
constexpr Duration kUnstarted = 3s;
constexpr Duration kLibvirtAnswerLife = 10s;
// After a power cut hosts come back one by one, and a better one may be about to.
constexpr Duration kWaitForBetterHost = 10s;

// A guest that keeps dying is restarted ever more slowly, until it has stayed up for a while.
constexpr Duration kFirstBackoff = 250ms;
constexpr uint32_t kMaxDoublings = 7;
constexpr Duration kStayedUp = 60s;
constexpr uint32_t kMaxRestoreAttempts = 4;

bool can_restore(const proto::GuestRecord& guest) {
  return guest.has_image() && guest.image().restorable();
}

}  // namespace

void Recovery::step(const Changes& changes, const std::vector<const std::string*>& affected) {
  for (const std::string* name : affected) {
    const auto* guest = cluster_.ledger.guests.find(*name);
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
  return guest.state() == State::RUNNING && !guest.has_move() &&
         !cluster_.racks.unreachable(guest.owner()) && fencing_.evidence(guest).empty();
}

Recovery::Again Recovery::reconcile(const std::string& name) {
  const auto* guest = cluster_.ledger.guests.find(name);
  if (guest == nullptr || is_healthy(*guest)) {
    if (guest != nullptr && now() < value_at(cases_, name).restarted + kStayedUp) return kStayedUp;
    cases_.erase(name);
    return {};
  }
  const std::string evidence = fencing_.evidence(*guest);
  if (guest->state() == State::FAILED) {
    // A restore can fail for a passing reason, such as the death of the host that it read from.
    const bool retry = can_restore(*guest) && !guest->image().hosts().empty() &&
                       cases_[name].restarts < kMaxRestoreAttempts;
    return retry ? restart(name, *guest, "an earlier try failed: " + guest->last_error()) : Again();
  }
  if (guest->state() == State::STOPPED) {
    return restart(name, *guest, evidence.empty() ? "its process died" : evidence);
  }
  if (!evidence.empty()) {
    if (guest->state() != State::DELETING) return restart(name, *guest, evidence);
    queue_.write(name, ledger::finish_delete(*guest));
    return {};
  }
  if (cluster_.racks.unreachable(guest->owner())) fencing_.probe(guest->owner());
  if (guest->has_move()) return check_move(name, *guest);
  return guest->state() == State::RUNNING ? kLookAgain : remind_owner(name, *guest);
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

Recovery::Again Recovery::restart(const std::string& name, const proto::GuestRecord& guest,
                                  const std::string& cause) {
  // The right store may say that it runs on another host.
  if (ledger::is_disputed(cluster_.ledger)) return wait_for(name, "a store that the hosts trust");
  if (guest.has_uncommitted()) {
    // UncommittedMoves ends that move, at once unless the source is unreachable.
    const std::string& source = guest.uncommitted().move().source();
    if (!cluster_.racks.unreachable(source)) return kLookAgain;
    return wait_for(
        name,
        fmt::format("{}, which has its paused instance, to answer or be known to be off", source));
  }
  if (guest.definition().has_libvirt() && leave_to_others(name, guest, cause)) return {};
  Case& known = cases_[name];
  if (known.restarts > 0) {
    const Duration backoff = kFirstBackoff * (1 << std::min(known.restarts - 1, kMaxDoublings));
    if (now() < known.restarted + backoff) return known.restarted + backoff - now();
  }
  const bool restore = can_restore(guest);
  const auto& holders = guest.image().hosts();
  const bool has_waited = known.stuck_since && now() > *known.stuck_since + kWaitForBetterHost;
  if (restore && holders.empty()) {
    // Two damaged replicas may yet be repaired from each other.
    if (!has_waited) return wait_for(name, "a whole replica of its image");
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
    return wait_for(name, fmt::format("a host that has its image ({})", fmt::join(holders, ", ")));
  }
  const auto start = restore ? ledger::Start::kRestore : ledger::Start::kReboot;

  cluster_.libvirt.want(name, now() - kLibvirtAnswerLife);
  const std::string host = choose_host(guest, start, has_waited);
  if (host.empty() && guest.definition().has_libvirt()) {
    if (!cluster_.libvirt.knows(guest.definition())) return kLookAgain;
    return wait_for(name, "an uncordoned host that has room for it and could run it");
  }
  if (host.empty()) return wait_for(name, "an uncordoned host with room for it");
  if (cluster_.ledger.hosts.find(host)->unmarked() && ledger::is_on_probation(cluster_.ledger)) {
    return kLookAgain;
  }

  known = {.restarts = known.restarts + 1, .restarted = now()};
  queue_.write(
      name,
      ledger::recover(guest, *cluster_.ledger.hosts.find(host), random_id(), start, unix_ms()),
      Event{.kind = std::string(restore ? kRestored : kRebooted),
            .subject = name,
            .drain = drain_of_(name),
            .text = fmt::format("on {}, because {}", host, cause)},
      cluster_.reserve(host, guest.definition(), ClusterView::Purpose::kStart));
  return {};
}

// Returns whether the domain is not Gangway's to start again, and then says so in its record.
bool Recovery::leave_to_others(const std::string& name, const proto::GuestRecord& guest,
                               const std::string& cause) {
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
  if (!guest.also_runs_on().empty()) return forget(guest.also_runs_on() + " has it too");
  if (guest.state() == State::FOUND) return forget("it had not been taken up yet");
  if (cluster_.settings.restart_domains && !domain.starts_unasked()) return false;
  const std::string text =
      fmt::format("{}; it is not restarted, since {}", cause,
                  domain.starts_unasked() ? "its host would start it too when it returns"
                                          : "restart_domains is off");
  return write(ledger::mark_failed(guest, text, unix_ms()), text);
}

Recovery::Again Recovery::wait_for(const std::string& name, const std::string& what) {
  auto& since = cases_[name].stuck_since;
  if (!since) {
    since = now();
    cluster_.term.announce({.kind = "down",
                            .subject = name,
                            .drain = drain_of_(name),
                            .text = "it cannot be started until there is " + what});
  }
  return now() < *since + kWaitForBetterHost ? kLookAgain : 2s;
}

std::string Recovery::choose_host(const proto::GuestRecord& guest, ledger::Start start,
                                  bool even_cordoned) const {
  const Records& records = cluster_.records;
  const auto* drain = records.drain_of(guest.owner());
  // The owner's leader may not have noticed yet that it is off.
  const bool owner_is_off = !fencing_.evidence(guest).empty() &&
                            cluster_.ledger.hosts.find(guest.owner())->boot_id() == guest.boot_id();
  const auto suits = [&](const std::string& host) {
    const std::string& rack = records.rack_of(host);
    if (!cluster_.racks.live(host) || !cluster_.racks.reachable(rack)) return false;
    if (records.may_be_switched_off(host)) return false;
    if (!even_cordoned) {
      if (records.cordoned(host)) return false;
      if (drain != nullptr && !drain->to().empty() && !has(drain->to(), rack)) return false;
    }
    if (start == ledger::Start::kRestore && !has(guest.image().hosts(), host) &&
        !cluster_.has_disk_for(guest.definition(), host)) {
      return false;
    }
    if (host != guest.owner() && !cluster_.libvirt.why_not_boot(guest.definition(), host).empty())
      return false;
    // Its room on its owner is still counted as taken.
    return host == guest.owner() ? !owner_is_off : cluster_.fits(guest.definition(), host);
  };

  // Nearest first: no copying at all, then none across the core.
  std::vector<Names> circles;
  if (start == ledger::Start::kRestore) {
    const Names holders(guest.image().hosts().begin(), guest.image().hosts().end());
    if (holders.contains(guest.owner())) circles.push_back({guest.owner()});
    circles.push_back(holders);
    for (const auto& holder : holders) circles.push_back(records.hosts_in(records.rack_of(holder)));
  } else {
    circles.push_back({guest.owner()});
    circles.push_back(records.hosts_in(records.rack_of(guest.owner())));
  }
  for (const Names& circle : circles) {
    if (auto host = roomiest(cluster_, circle, suits); !host.empty()) return host;
  }
  return roomiest(cluster_, std::views::keys(cluster_.ledger.hosts.all()), suits);
}

}  // namespace gangway::control

#include "control/recover/uncommitted_moves.h"

#include "control/fleet/accepted_store.h"
#include "control/state/stall_clock.h"
#include "ledger/rules/restarts.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using proto::MoveRecord;

constexpr Duration kPollInterval = 250ms;
// How long a commit waits for the check of a source that is unreachable, and a cancelled drain for
// a commit. A daemon's restart or a change of leader is over by then.
constexpr Duration kOutageTimeout = 10s;
// How long a commit waits for the check of a live source that does no work. Its drain must still be
// waiting then.
constexpr Duration kIdleTimeout = 90s;
constexpr Duration kAskInterval = 5s;
static_assert(kIdleTimeout + 2 * kAskInterval < StallClock::kLimit);

}  // namespace

void UncommittedMoves::step(const Changes& changes) {
  for (const std::string& name : cluster_.records.uncommitted()) {
    if (changes.guests.contains(name) || !changes.hosts.empty()) queue_.add(name);
  }
  if (cluster_.racks.all_polled()) queue_.step();
}

bool UncommittedMoves::is_long_unreachable(const std::string& host) const {
  return cluster_.racks.unreachable(host) &&
         now() >= cluster_.racks.health(host).since + kOutageTimeout;
}

// A check that advances is never skipped, however long it takes. This goes by the last answer and
// does not wait, but asks again if that is due.
bool UncommittedMoves::has_check_stalled(const std::string& guest, const std::string& source) {
  const Duration waited = cluster_.records.uncommitted_for(guest);
  if (waited < kAskInterval) return false;
  Source& known = sources_[source];
  if (now() >= known.next_question) {
    known.next_question = now() + kAskInterval;
    cluster_.term.start(
        "asking " + source + " for its progress", [this, &known, source]() -> Task<> {
          std::map<std::string, proto::AskLastWork> questions;
          questions[cluster_.records.rack_of(source)].add_hosts(source);
          const auto take = [&](const std::string&, const proto::LastWork& reply) {
            if (reply.has_ms_ago())
              known.worked_at = std::max(known.worked_at, now() - reply.ms_ago() * 1ms);
          };
          co_await cluster_.racks.ask_each<proto::LastWork>("", questions, kAskInterval, take);
        });
  }
  known.first_asked = std::min(known.first_asked, now());
  // A new coordinator must first hear the answers to a few questions.
  return waited >= kIdleTimeout && now() >= known.worked_at + kIdleTimeout &&
         now() >= known.first_asked + 2 * kAskInterval;
}

bool UncommittedMoves::must_skip_check(const std::string& name, const proto::GuestRecord& guest) {
  const MoveRecord& move = guest.uncommitted().move();
  return move.source_check() == MoveRecord::NO_CHECK &&
         (!cluster_.fencing.evidence(move.source(), guest.uncommitted().source_boot_id()).empty() ||
          is_long_unreachable(move.source()) || has_check_stalled(name, move.source()));
}

// A destination that has rebooted says for itself what became of the domain. For one that is off,
// see lost_domains.h.
void UncommittedMoves::reconcile_domain(const std::string& name, const proto::GuestRecord& guest) {
  // The right store may have a verdict.
  if (ledger::is_on_probation(cluster_.ledger) || !cluster_.is_polled()) return;
  if (!cluster_.fencing.is_known_off(guest.owner()) && must_skip_check(name, guest)) {
    queue_.write(name, ledger::end_source_check(guest, MoveRecord::SKIPPED, unix_ms()));
  }
}

std::optional<Duration> UncommittedMoves::reconcile(const std::string& name) {
  const auto* guest = cluster_.ledger.guests.find(name);
  if (guest == nullptr || !guest->has_uncommitted()) return {};
  if (ledger::is_disputed(cluster_.ledger)) return kPollInterval;
  if (guest->definition().has_libvirt()) {
    reconcile_domain(name, *guest);
    return kPollInterval;
  }
  const MoveRecord& move = guest->uncommitted().move();
  const std::string source_loss =
      cluster_.fencing.evidence(move.source(), guest->uncommitted().source_boot_id());
  const std::string loss = guest->state() == proto::GuestRecord::STOPPED
                               ? ledger::cause_of_loss(*guest)
                               : cluster_.fencing.evidence(*guest);

  // An image that has all its replicas is as good as the paused instance, so that move still
  // commits.
  const bool failed = !loss.empty() && !ledger::is_saved(*guest);
  const std::string reason = loss + " before its image was saved";
  if (failed && (!guest->image().restorable() || !source_loss.empty())) {
    queue_.write(name, ledger::abort_uncommitted(*guest, MoveRecord::FAULT, reason, unix_ms()));
  } else if (failed && cluster_.racks.live(move.source())) {
    // If this move is an accepted backup's, a host which that lacks may run the guest by now.
    const bool is_from_backup =
        guest->restart().has_from_backup() ||
        cluster_.fencing.power_of(guest->owner(), guest->boot_id()).has_from_backup();
    if (!awaited_after_new_store(cluster_, *guest).empty() ||
        (is_from_backup && !why_former_hosts_are_awaited(cluster_.records).empty()))
      return kPollInterval;
    queue_.write(name, ledger::return_to_source(*guest, reason, unix_ms()),
                 Event{.kind = std::string(kRestored),
                       .subject = name,
                       .drain = move.gang(),
                       .text = fmt::format("on {}, from its paused instance, because {}",
                                           move.source(), reason)});
  } else if (!loss.empty() && !failed && guest->uncommitted().awaits_resume()) {
    queue_.write(name, ledger::end_wait_for_resume(*guest, unix_ms()));
  } else if (must_skip_check(name, *guest)) {
    queue_.write(name, ledger::end_source_check(*guest, MoveRecord::SKIPPED, unix_ms()));
  } else if (!guest->uncommitted().replicas().empty() &&
             (failed || cluster_.racks.unreachable(guest->owner()))) {
    // The mirror may have all of the image.
    queue_.write(name, ledger::end_first_sync(*guest, {}, unix_ms()));
  }
  return kPollInterval;
}

std::string awaited_by_commit(const ClusterView& cluster, const proto::GuestRecord& guest) {
  const std::string& source = guest.uncommitted().move().source();
  if (ledger::awaits_arrival(guest)) {
    return fmt::format(
        "{0} to report that it runs and is defined there. See that daemon's log; if {0} has lost "
        "power, run `gangway host confirm-off {0}`",
        guest.owner());
  }
  if (ledger::is_saved(guest) && guest.uncommitted().awaits_resume()) {
    return fmt::format(
        "{0} to report that it runs there. If {0} has lost power, run `gangway host confirm-off "
        "{0}`",
        guest.owner());
  }
  if (ledger::is_saved(guest)) return source + " to check its paused instance";
  for (const std::string& host : {guest.owner(), source}) {
    if (!cluster.racks.unreachable(host)) continue;
    return fmt::format(
        "its image to be saved; {0} is unreachable, and if it has lost power, run `gangway host "
        "confirm-off {0}`",
        host);
  }
  return fmt::format("its image to be saved on {} hosts of {}", guest.uncommitted().copies(),
                     guest.image().rack());
}

std::string describe_uncommitted(const ClusterView& cluster, const proto::GuestRecord& guest) {
  return fmt::format("its move to {} is not committed, and waits for {}", guest.owner(),
                     awaited_by_commit(cluster, guest));
}

bool can_commit(const ClusterView& cluster, const proto::GuestRecord& guest) {
  if (ledger::is_saved(guest) || !guest.uncommitted().replicas().empty()) return true;
  return std::ranges::any_of(guest.image().wanted(), [&](const std::string& host) {
    return cluster.racks.live(host) && cluster.has_disk_for(guest.definition(), host);
  });
}

bool is_commit_overdue(const ClusterView& cluster, const proto::GuestRecord& guest,
                       const proto::DrainRecord& drain) {
  return drain.state() == proto::DrainRecord::CLOSING ||
         (drain.state() == proto::DrainRecord::CANCELLING &&
          cluster.records.uncommitted_for(guest.definition().name()) >= kOutageTimeout);
}

}  // namespace gangway::control

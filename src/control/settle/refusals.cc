#include "control/settle/refusals.h"

#include <fmt/chrono.h>

#include "base/names.h"
#include "control/places/cordons.h"

namespace gangway::control {
namespace {

Error cause_of(const Refusal& refusal, const ClusterView& cluster, const Settlement& settlement) {
  const std::string& name = settlement.request.name();
  const std::string& keeper = settlement.request.host();
  const std::string host = refusal.hosts.empty() ? "" : *refusal.hosts.begin();
  const auto move = [&]() -> const auto& { return settlement.moves.at(refusal.move).record; };
  switch (refusal.cause) {
    case Refusal::kStillMoving:
      return {Error::kConflict, "{} is still moving; `gangway vm list` says what it waits for",
              name};
    case Refusal::kOtherMoveIsOpen:
      return {Error::kConflict, "{} is moving as {}", name,
              cluster.records.moving_as(settlement.uuid)};
    case Refusal::kNothingToSettle:
      return {Error::kNotFound, "no move of a domain {} is unsettled; see `gangway vm list`", name};
    case Refusal::kSettledElsewhere:
      return {Error::kConflict,
              "{} has no unfinished move to settle: its last move ended with it on {}. If that "
              "host is gone, see `gangway vm definition --help`",
              name, host};
    case Refusal::kKeeperLacksIt:
      return {
          Error::kNotFound,
          "no move of {} is unsettled, and {} does not list it; see `gangway vm definition --help`",
          name, keeper};
    case Refusal::kKeeperIsFenced:
      return {Error::kConflict,
              "{} has a move file that keeps {} from starting, and that no verdict explains; see "
              "`gangway vm list`, and that host's log",
              keeper, name};
    case Refusal::kSettledWithOtherDisks:
      return {Error::kInvalid, "{} already has {}; change its disks there with `virsh edit`",
              keeper, name};
    case Refusal::kEndIsUnregistered:
      return {Error::kConflict,
              "{} cannot be settled: {:.64} may have it, and this store does not know that host; "
              "start its daemon, or see `gangway store accept --help`",
              name, host};
    case Refusal::kFormerKeeperIsUnheard:
      return {Error::kConflict, "{} cannot be settled: {}", name,
              why_unknown(host, settlement.survey.hosts.of(host))};
    case Refusal::kFormerKeeperAnswers:
      return {Error::kConflict, "the last move of {} has left it with {}, which answers", name,
              host};
    case Refusal::kOnlyCopyIsElsewhere:
      return {Error::kConflict,
              "{0} is paused on {1}, and has run nowhere else since; settle it on {1}, which "
              "resumes it, or end it with --discard",
              name, host};
    case Refusal::kRunsElsewhere:
    case Refusal::kStartableElsewhere:
      return {Error::kConflict,
              "{0} {1} on {2}; if that copy is the latest, settle it on {2}, and otherwise first "
              "remove it there",
              name, refusal.cause == Refusal::kRunsElsewhere ? "runs" : "can be started", host};
    case Refusal::kHasJustLeft:
      return {Error::kConflict, "{} has just left {}; try again", name, listed(refusal.hosts)};
    case Refusal::kHostsAreSilent: {
      Names silent = unknown_hosts(cluster);
      silent.insert(refusal.hosts.begin(), refusal.hosts.end());
      return {Error::kConflict,
              "{} may run on a host that does not answer ({:.200}). Bring that back, or confirm it "
              "off. If you know that it does not run there, add --ignore-silent-hosts",
              name, listed(silent)};
    }
    case Refusal::kOutcomeIsKnown:
      return {Error::kConflict, "the store knows how the move of {} ended; leave out --resume",
              name};
    case Refusal::kNoPausedCopy:
      return {Error::kConflict,
              "the move of {} from {} has left no paused copy on {}; leave out --resume", name,
              move().source(), keeper};
    case Refusal::kDisksAreKnown:
      return {Error::kInvalid, "{} has the latest definition of {}; leave out --disk", keeper,
              name};
    case Refusal::kNoSavedDefinition:
      return settlement.why_not_saved.value();
    case Refusal::kKeeperMayGoDown:
      return {Error::kConflict, "name another host than {}: {}", keeper,
              why_others_may_switch_off(cluster.records, keeper, settlement.actor)};
    case Refusal::kKeeperLacksDisks:
      return {Error::kConflict,
              "{} has no copy of the local disks of {}, or only a part; only {} can keep it",
              keeper, name, host.empty() ? "a host that still has its definition" : host};
    case Refusal::kDisksMayBeOld: {
      const int64_t at = keeper == move().source() ? move().handed_over_unix_ms() : 0;
      return {
          Error::kConflict,
          "the local disks of {0} {1}. The copy on {2} is from {3}, and lacks whatever was written "
          "elsewhere since; add --accept-old-disks to keep that one",
          name,
          host.empty() ? "may have a newer copy, since the store cannot say how its move ended"
                       : "belong to " + host,
          keeper,
          at == 0 ? "that move or an earlier time"
                  : fmt::format("{:%F %T} UTC", fmt::gmtime(at / 1000))};
    }
    case Refusal::kCopyInDoubt:
      return {Error::kConflict,
              "{0} is paused on {1}, and may have run on {2} since. If the log of {2} says "
              "\"move {3} was aborted\", settle it on {1} with --resume. Otherwise that can "
              "corrupt its disks: add --discard, which ends the paused copy",
              name,
              move().source(),
              move().destination(),
              ledger::move_name(move().id())};
  }
  std::abort();
}

}  // namespace

Error error_of(const Refusal& refusal, const ClusterView& cluster, const Settlement& settlement) {
  Error cause = cause_of(refusal, cluster, settlement);
  if (refusal.discard_on.empty()) return cause;
  return {cause.kind(), "{}. If it has been deleted, run `gangway vm settle {} --on {} --discard`",
          cause.what(), settlement.request.name(), refusal.discard_on};
}

}  // namespace gangway::control

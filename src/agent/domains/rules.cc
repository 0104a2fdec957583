#include "agent/domains/rules.h"

namespace gangway::agent {
namespace {

using ledger::Verdict;
using enum MoveStep;
using enum MoveFacts::Process;
using enum MoveFacts::Arrival;
using enum MoveFacts::Autostart;
using enum MoveFacts::Word;

// The source keeps its copy and its definition until the destination has said one of three things.
// A domain that may have run stays at the destination, even after a reboot. All that is needed to
// start it was synced there before the handover, and may have been changed there since.
MoveStep after_handover(const MoveFacts& facts) {
  if (facts.is_source) return kKeepSpare;
  if (facts.process == kArriving) return kEndProcess;
  if (facts.process == kHeldButRuns) return kResume;
  if (facts.process == kHeld) return facts.arrival == kNeverRan ? kEndProcess : kResume;
  const bool is_gone = facts.process == kNone;
  if (is_gone && !facts.has_rebooted && facts.arrival == kNeverRan) return kReportNeverRan;
  if (is_gone && facts.lacks_disks) return kGiveBack;
  // One that is gone may have been migrated on with its definition.
  if (!is_gone && facts.owes_definition && !facts.is_defined) return kDefineAgain;
  return !is_gone || (!facts.has_rebooted && facts.arrival == kRan) ? kReportResumed : kReportDied;
}

MoveStep as_winner(const MoveFacts& facts) {
  if (facts.process == kArriving && !facts.is_source) return kEndProcess;
  if (facts.process == kHeld) return facts.verdict == Verdict::kWon ? kResume : kEndProcess;
  if (facts.process == kHeldButRuns) return kResume;
  if (facts.word == kAwardDue) return kCarryOutAward;
  const bool is_down = facts.process == kNone;
  // The domain may have run at its destination, and have other disks by now than this definition.
  // Or this host has lost its local disks, and the destination has them whole.
  if (is_down && facts.is_source && !facts.is_awarded && facts.has_disks_in_doubt)
    return kAwaitDisks;
  // It may have been put elsewhere meanwhile, and would start here now or at the next boot.
  const bool missed_autostart =
      is_down && facts.is_defined && facts.has_rebooted && facts.autostart != kOff;
  if (missed_autostart && facts.word != kCleared) return kAwaitSearch;
  if (facts.word == kWaiting) return kEndWait;
  if (facts.autostart == kParked) return kUnparkAutostart;
  return missed_autostart && !is_returned(facts) && !facts.is_awarded ? kReleaseAndStart : kRelease;
}

MoveStep as_loser(const MoveFacts& facts) {
  if (facts.awaits_keeper) return kAwaitKeeper;
  // A source is handed over only while it is held. So this is no spare copy, and may be the guest.
  if (facts.is_source && (facts.process == kFree || facts.process == kArriving)) return kStayFenced;
  if (facts.process != kNone) return facts.has_rebooted ? kStayFenced : kEndProcess;
  // They may have moved the domain here by hand, and then this is its only definition.
  if (!facts.is_source && facts.is_defined && facts.is_redefined) return kDisownVerdict;
  if (!facts.is_source && facts.arrival == kNeverRan) return kDiscard;
  return facts.is_defined ? kUndefine : kRelease;
}

}  // namespace

bool is_returned(const MoveFacts& facts) {
  return facts.is_source && facts.verdict == Verdict::kWonShutOff && !facts.is_awarded;
}

MoveStep next_step(const MoveFacts& facts) {
  switch (facts.verdict) {
    case Verdict::kOpen:
      return kAbort;  // this is never asked while the move runs
    case Verdict::kHandedOver:
      return after_handover(facts);
    case Verdict::kWon:
    case Verdict::kWonShutOff:
      return as_winner(facts);
    case Verdict::kLost:
      return as_loser(facts);
    case Verdict::kUnknown:
      break;
  }
  return kStayFenced;
}

}  // namespace gangway::agent

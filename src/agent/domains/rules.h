// What a host does next about its end of a domain's move, as a pure function. It is asked after a
// move that went well and after a crash alike, again and again, until the move file is gone.
#pragma once

#include "ledger/rules/domain_moves.h"

namespace gangway::agent {

struct MoveFacts {
  // From the move file.
  bool is_source = false;
  bool has_rebooted = false;  // since the file was written

  // From the ledger.
  ledger::Verdict verdict = ledger::Verdict::kUnknown;
  bool owes_definition = false;  // the domain had one, and its arrival has not been reported
  bool awaits_keeper = false;    // at a loser: see ledger::awaits_keeper()
  // At a winner: see proto::Verdict.
  enum class Word { kUnasked, kWaiting, kCleared, kAwardDue };
  Word word = Word::kUnasked;

  // From libvirt.
  enum class Process {
    kNone,
    kArriving,     // nobody can resume it yet
    kHeld,         // Gangway has paused it
    kHeldButRuns,  // and libvirt or a user has resumed it
    kFree,         // it runs, or others have paused it
  };
  Process process = Process::kNone;
  enum class Arrival { kNeverRan, kMayHaveRun, kRan };
  Arrival arrival = Arrival::kMayHaveRun;  // it counts only at the destination
  bool is_defined = false;
  enum class Autostart { kOff, kParked, kOn };  // see DomainHost::park_autostart()
  Autostart autostart = Autostart::kOff;
  bool is_redefined = false;  // others have replaced the definition that the move brought here
  bool has_disks_in_doubt = false;  // it counts only at a source that has won
  bool is_awarded = false;          // from the ledger: `gangway vm settle` has named this host
  bool lacks_disks = false;         // local ones, at a destination whose arrival is awaited

  auto operator<=>(const MoveFacts&) const = default;
};

enum class MoveStep {
  // These change libvirt.
  kResume,  // ends the hold. A domain that was suspended before stays so
  kEndProcess,
  kUnparkAutostart,
  kDefineAgain,
  kCarryOutAward,  // and report that
  kUndefine,       // and keep a copy

  // These change the ledger.
  kAbort,
  kReportResumed,  // after syncing what is needed to start the domain here
  kReportDied,     // likewise
  kReportNeverRan,
  kGiveBack,  // so that the source keeps its older disks, and an administrator chooses
  kEndWait,
  kDisownVerdict,  // so that the move is unknown, and an administrator says who keeps the domain

  // These wait for the ledger to change.
  kKeepSpare,   // paused, and checked against what was sent
  kStayFenced,  // for an administrator
  kAwaitDisks,  // these two first tell the ledger so
  kAwaitSearch,
  kAwaitKeeper,

  // These remove the move file.
  kRelease,
  kReleaseAndStart,
  kDiscard,  // first removes the definition and the files of an arrival that never ran
};

bool is_returned(const MoveFacts& facts);  // as ledger::is_returned()
MoveStep next_step(const MoveFacts& facts);

}  // namespace gangway::agent

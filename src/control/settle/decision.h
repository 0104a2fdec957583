// Decides whether `gangway vm settle` may give a domain to a host, and on which terms. No I/O.
//
//   gather_facts()  ->  decide()  ->  Refusal  ->  error_of()
//                                 ->  Award    ->  check_with_hosts()  ->  write_award()
//
// The host that the administrator names is the keeper.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

namespace gangway::control {

// What becomes of a copy that a move has paused at its source, if that move's outcome is lost.
enum class PausedCopy { kKeep, kResume, kDiscard };

// One domain, as the store and one survey of all hosts show it.
struct SettleFacts {
  struct Request {
    std::string keeper;
    PausedCopy paused = PausedCopy::kKeep;
    bool names_disks = false;
    bool ignores_silent_hosts = false;
    bool accepts_state = false;
    bool accepts_old_disks = false;
    bool is_one_of_all = false;  // `--all`, which leaves each domain as its keeper has it
  };

  struct MoveFile {
    uint64_t move = 0;  // 0 if the file is unreadable
    std::string destination;
    bool runs = false;       // the domain is active here, and no move has paused it
    bool never_ran = false;  // at a destination
    bool has_local_disks = false;
    bool is_of_shut_off = false;  // the move had no guest to run
    bool has_torn_disks = false;  // at a destination
  };

  struct Host {
    enum Answer { kUnregistered, kUnheard, kOff, kListed } answer = kUnregistered;
    enum Copy { kNone, kShutOff, kHasProcess } copy = kNone;  // the rest only if kListed
    std::optional<MoveFile> file;
    bool has_just_left = false;  // it had the domain while other hosts were being asked
    bool is_tidying_up = false;  // it is about to undefine, resume or release it, by a verdict
  };

  // A move whose keeper an administrator may name. A fact about which host has the current copy of
  // local files belongs here, and Case::current_files_after() judges it.
  struct Move {
    enum Kind {
      kUncommitted,  // the rest is as if the domain had been returned to its source
      kUnknown,      // a host has its file, and the store has no verdict for that host
      kDecided,
    };
    enum Outcome { kLost, kAborted, kCommitted };
    enum EarlierAward { kNoAward, kAwarded, kIsDefining, kHasDefined };

    Kind kind = kDecided;
    uint64_t id = 0;
    std::string source;
    std::string destination;
    bool is_of_upgrade = false;
    Outcome outcome = kLost;
    std::string keeper;          // by its verdict; empty if it has none
    bool is_shut_off = false;    // that keeper's instance must never run again
    bool is_returned = false;    // as ledger::is_returned()
    bool awaits_search = false;  // that keeper has rebooted, and would start the domain
    EarlierAward award = kNoAward;
    std::string disks_host;  // as in proto::Verdict
  };

  // The last move, if none is unsettled.
  struct Settled {
    std::string keeper;
    bool has_named_disks = false;  // its award had every disk that the request names
  };

  enum Saved { kNotSaved, kTransient, kPersistent };

  Request request;
  std::map<std::string, Host> hosts;  // all that are registered. The keeper is kListed
  std::vector<Move> moves;
  std::optional<Settled> settled;
  Saved saved = kNotSaved;           // the definition in the store
  bool is_moving = false;            // the ledger has a guest's record of it
  bool awaits_former_hosts = false;  // hosts are missing that only a lost store knew
  bool keeper_may_go_down = false;   // a colleague or a roll may be switching it off
};

struct Award {
  // What is to be checked and written for one of SettleFacts::moves.
  struct Terms {
    // The keeper was no end of the move, so its files must be compared with those of this end.
    // The name is empty if no end answers.
    std::optional<std::string> compare_files_with;
    bool takes_a_definition = false;  // an end will undefine one, so the keeper must have its own
    std::set<std::string> may_have_later_definition;  // ends; the saved one must not be older
    bool only_ends_wait = false;                      // the verdict stands, and needs no award
    bool may_run = false;  // the keeper's instance of the move runs on, or is resumed
  };
  // Where the keeper must find the TPM's state and the firmware variables.
  enum State { kUnchecked, kAnyStorage, kSharedStorage };

  bool as_it_is = false;         // the keeper runs the domain, or has its latest definition
  bool defines = false;          // the keeper gets the saved definition
  bool resumes_on_word = false;  // only the administrator says that its paused copy is the latest
  // No host has the domain. The keeper only drops its move file, and no other end is told anything.
  bool ends_without_domain = false;
  State state = kUnchecked;
  std::vector<Terms> terms;
};

// The request repeats one that has succeeded.
struct AlreadySettled {};

struct Refusal {
  enum Cause {
    kStillMoving,
    kOtherMoveIsOpen,
    kNothingToSettle,
    kSettledElsewhere,
    kKeeperLacksIt,
    kKeeperIsFenced,
    kSettledWithOtherDisks,
    kEndIsUnregistered,
    kFormerKeeperIsUnheard,
    kFormerKeeperAnswers,
    kOnlyCopyIsElsewhere,
    kRunsElsewhere,
    kStartableElsewhere,
    kHasJustLeft,
    kHostsAreSilent,
    kOutcomeIsKnown,
    kNoPausedCopy,
    kDisksAreKnown,
    kNoSavedDefinition,
    kKeeperMayGoDown,
    kKeeperLacksDisks,
    kDisksMayBeOld,
    kCopyInDoubt,  // the last
  };
  Cause cause;
  std::set<std::string> hosts{};  // that stand in the way
  size_t move = 0;                // the index of the one that does, if any
  std::string discard_on{};       // if the domain is gone: a host on which --discard helps
};

using SettleDecision = std::variant<Award, AlreadySettled, Refusal>;
SettleDecision decide(const SettleFacts& facts);

}  // namespace gangway::control

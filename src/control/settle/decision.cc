#include "control/settle/decision.h"

#include <algorithm>

namespace gangway::control {
namespace {

using Hosts = std::set<std::string>;
using Host = SettleFacts::Host;
using Move = SettleFacts::Move;
using MoveFile = SettleFacts::MoveFile;
using enum Refusal::Cause;

// The facts, and what follows from them.
class Case {
 public:
  explicit Case(const SettleFacts& facts) : facts_(facts) {
    for (const auto& [name, host] : facts.hosts) {
      if (host.answer == Host::kUnheard) silent_.insert(name);
      if (has_only_a_spare(name)) continue;
      if (host.has_just_left && name != keeper_) just_left_.insert(name);
      if (host.copy == Host::kNone || (host.file && !host.file->runs)) continue;
      (host.copy == Host::kHasProcess ? running_ : startable_).insert(name);
    }
  }

  SettleDecision decide() const {
    if (moves_.empty()) return decide_repeat();
    if (const auto refusal = check_former_keepers()) return *refusal;
    if (const auto refusal = check_no_rival()) return *refusal;
    if (request_.paused == PausedCopy::kDiscard && has_file_of_gone_domain(keeper_)) {
      // The keeper's copies get their real names, and a transient domain could be created on them.
      for (const Move& move : moves_) {
        if (has_local_disks(move) && !request_.accepts_old_disks)
          return Refusal{kDisksMayBeOld, {}, index_of(move)};
      }
      return Award{.ends_without_domain = true, .terms = std::vector<Award::Terms>(moves_.size())};
    }
    if (const auto refusal = check_local_disks()) return with_way_out(*refusal);
    if (request_.is_one_of_all) return award(/*as_it_is=*/true);
    if (const auto refusal = check_word()) return *refusal;
    Award given = award(has_latest_definition());
    if (given.as_it_is && request_.names_disks) return Refusal{kDisksAreKnown};
    if (given.defines && facts_.saved == SettleFacts::kNotSaved)
      return with_way_out({kNoSavedDefinition});
    // A host that runs the domain, or has yet to settle it, has not been called safe.
    if (facts_.keeper_may_go_down && own_.copy != Host::kHasProcess && !own_.file)
      return Refusal{kKeeperMayGoDown};
    if (const auto refusal = check_no_copy_in_doubt()) return *refusal;
    return given;
  }

 private:
  const Host& host(const std::string& name) const {
    static const Host kUnregistered;
    const auto found = facts_.hosts.find(name);
    return found == facts_.hosts.end() ? kUnregistered : found->second;
  }
  bool answers(const std::string& name) const { return host(name).answer == Host::kListed; }
  const MoveFile* file_on(const std::string& name, const Move& move) const {
    const std::optional<MoveFile>& file = host(name).file;
    return file && file->move == move.id ? &*file : nullptr;
  }
  bool any_move(const auto& test) const { return std::ranges::any_of(moves_, test); }
  bool every_move(const auto& test) const { return std::ranges::all_of(moves_, test); }
  size_t index_of(const Move& move) const { return &move - moves_.data(); }
  bool keeper_runs() const { return running_.contains(keeper_); }

  // A source lists no move file while its daemon still runs the move.
  bool has_only_a_spare(const std::string& name) const {
    return !host(name).file && any_move([&](const Move& move) {
      return move.kind == Move::kUncommitted && move.source == name;
    });
  }

  bool is_paused_at_source(const Move& move) const {
    const MoveFile* file = file_on(move.source, move);
    return file != nullptr && !file->runs && !move.is_of_upgrade &&
           host(move.source).copy == Host::kHasProcess;
  }

  // Whether the host is a source that has paused the guest, which is known to have run nowhere
  // since.
  bool holds_only_copy(const std::string& name) const {
    const auto has_not_arrived = [&](const Move& move) {
      // An earlier request has found that, or an abort has outlasted `store accept`.
      const bool may_resume = move.keeper == name && !move.is_shut_off;
      if (may_resume && move.award != Move::kNoAward) return true;
      const MoveFile* arrived = file_on(move.destination, move);
      return move.kind == Move::kUnknown && move.source == name && file_on(name, move) != nullptr &&
             ((arrived != nullptr && arrived->never_ran) ||
              (may_resume && move.outcome == Move::kAborted));
    };
    return request_.paused != PausedCopy::kDiscard && host(name).copy == Host::kHasProcess &&
           any_move(has_not_arrived);
  }

  bool resumes_on_word() const {
    return request_.paused == PausedCopy::kResume && !keeper_runs() && !holds_only_copy(keeper_);
  }
  // Only after check_word().
  bool resumes_keepers_copy() const { return holds_only_copy(keeper_) || resumes_on_word(); }

  // Its owner may have deleted the domain while the store was lost, and nothing can bring it back.
  bool has_file_of_gone_domain(const std::string& name) const {
    const auto has_it = [](const auto& each) { return each.second.copy != Host::kNone; };
    return std::ranges::none_of(facts_.hosts, has_it) &&
           any_move([&](const Move& move) { return file_on(name, move) != nullptr; }) &&
           every_move([&](const Move& move) {
             return move.kind == Move::kUnknown &&
                    (facts_.saved == SettleFacts::kNotSaved || has_local_disks(move));
           });
  }

  Refusal with_way_out(Refusal refusal) const {
    for (const auto& [name, host] : facts_.hosts) {
      if (has_file_of_gone_domain(name)) refusal.discard_on = name;
    }
    return refusal;
  }

  SettleDecision decide_repeat() const {
    if (facts_.is_moving) return Refusal{kStillMoving};
    if (!facts_.settled) return Refusal{kNothingToSettle};
    if (facts_.settled->keeper != keeper_)
      return Refusal{kSettledElsewhere, {facts_.settled->keeper}};
    if (own_.copy == Host::kNone) return Refusal{kKeeperLacksIt};
    if (own_.file) return Refusal{kKeeperIsFenced};
    if (request_.names_disks && !facts_.settled->has_named_disks)
      return Refusal{kSettledWithOtherDisks};
    return AlreadySettled();
  }

  // Each host that the domain may have been left with must have answered, or be off or forgotten.
  std::optional<Refusal> check_former_keepers() const {
    for (const Move& move : moves_) {
      if (move.kind == Move::kUncommitted && host(move.destination).answer != Host::kOff)
        return Refusal{kStillMoving};
      const bool is_unknown = move.kind == Move::kUnknown;
      for (const auto& name :
           is_unknown ? Hosts{move.source, move.destination} : Hosts{move.keeper}) {
        const Host& former = host(name);
        if (former.answer == Host::kUnregistered && is_unknown && facts_.awaits_former_hosts)
          return Refusal{kEndIsUnregistered, {name}};
        if (former.answer == Host::kUnheard) return Refusal{kFormerKeeperIsUnheard, {name}};
        if (move.kind == Move::kDecided && former.is_tidying_up)
          return Refusal{kFormerKeeperAnswers, {name}};
      }
    }
    const auto is_uncommitted = [](const Move& move) { return move.kind == Move::kUncommitted; };
    if (facts_.is_moving && !any_move(is_uncommitted)) return Refusal{kOtherMoveIsOpen};
    return {};
  }

  std::optional<Refusal> check_no_rival() const {
    for (const Move& move : moves_) {
      if (move.source != keeper_ && running_.empty() && holds_only_copy(move.source))
        return Refusal{kOnlyCopyIsElsewhere, {move.source}};
    }
    for (const std::string& name : running_) {
      if (name != keeper_) return Refusal{kRunsElsewhere, {name}};
    }
    // `virsh migrate` leaves a definition behind. That is no rival of the host that runs the
    // domain, or had it.
    const bool stays =
        keeper_runs() || holds_only_copy(keeper_) || every_move([&](const Move& move) {
          return move.kind != Move::kUnknown && move.keeper == keeper_;
        });
    for (const std::string& name : startable_) {
      if (name != keeper_ && !stays) return Refusal{kStartableElsewhere, {name}};
    }
    if (!just_left_.empty()) return Refusal{kHasJustLeft, just_left_};
    if ((!silent_.empty() || facts_.awaits_former_hosts) && !request_.ignores_silent_hosts &&
        !keeper_runs())
      return Refusal{kHostsAreSilent, silent_};
    return {};
  }

  bool has_local_disks(const Move& move) const {
    return !move.disks_host.empty() || std::ranges::any_of(facts_.hosts, [&](const auto& each) {
      const MoveFile* file = file_on(each.first, move);
      return file != nullptr && file->has_local_disks;
    });
  }

  // The host with the current copy of the local disks. Empty if nothing shows it.
  std::string disks_host_after(const Move& move) const {
    if (move.kind != Move::kUnknown) return move.disks_host;
    const MoveFile *left = file_on(move.source, move), *arrived = file_on(move.destination, move);
    if (arrived != nullptr && arrived->has_torn_disks) return move.source;
    if (left != nullptr && arrived != nullptr)
      return arrived->is_of_shut_off || arrived->never_ran ? move.source : "";
    // An end that has settled, and still has the domain, has won.
    const std::string& other = left != nullptr ? move.destination : move.source;
    return (left != nullptr || arrived != nullptr) && startable_.contains(other) ? other : "";
  }

  // A transient domain leaves no definition, but the move's file still leads to that end's copy.
  bool has_own_copy_of_disks(const Move& move) const {
    if (own_.file && own_.file->has_torn_disks) return false;
    const MoveFile* file = file_on(keeper_, move);
    return own_.copy != Host::kNone ||
           (facts_.saved == SettleFacts::kTransient && move.kind != Move::kUnknown &&
            file != nullptr && file->has_local_disks);
  }

  // Any other host may have any file at that path. So no word of an administrator's helps there.
  std::optional<Refusal> check_local_disks() const {
    for (const Move& move : moves_) {
      const std::string owner = disks_host_after(move);
      if (!has_local_disks(move) || owner == keeper_ || keeper_runs()) continue;
      const Hosts hosts = owner.empty() ? Hosts() : Hosts{owner};
      if (!has_own_copy_of_disks(move)) return Refusal{kKeeperLacksDisks, hosts, index_of(move)};
      if (!request_.accepts_old_disks) return Refusal{kDisksMayBeOld, hosts, index_of(move)};
    }
    return {};
  }

  // The administrator's word replaces only an outcome that is lost. check_no_rival() comes before
  // it, so a destination that has kept the domain speaks against that word.
  std::optional<Refusal> check_word() const {
    if (!resumes_on_word()) return {};
    for (const Move& move : moves_) {
      if (move.kind != Move::kUnknown || move.outcome == Move::kCommitted)
        return Refusal{kOutcomeIsKnown};
      if (move.source != keeper_ || !is_paused_at_source(move))
        return Refusal{kNoPausedCopy, {}, index_of(move)};
    }
    return {};
  }

  // Such a copy has the guest's only memory if its move was aborted, and would corrupt the disks if
  // the guest has run since. A destination that has tidied up looks the same in both cases.
  std::optional<Refusal> check_no_copy_in_doubt() const {
    if (request_.paused == PausedCopy::kDiscard || !running_.empty() || resumes_on_word())
      return {};
    for (const Move& move : moves_) {
      if (move.kind == Move::kUnknown && is_paused_at_source(move) && !holds_only_copy(move.source))
        return Refusal{kCopyInDoubt, {}, index_of(move)};
    }
    return {};
  }

  bool has_latest_definition() const {
    if (keeper_runs() || resumes_keepers_copy()) return true;
    return own_.copy != Host::kNone && every_move([&](const Move& move) {
             if (has_local_disks(move)) return true;  // it is as old as the keeper's disks
             if (move.awaits_search && move.keeper == keeper_) return true;
             if (move.is_of_upgrade)
               return move.award != Move::kIsDefining && move.award != Move::kHasDefined;
             return move.is_returned && keeper_ == move.destination &&
                    file_on(keeper_, move) != nullptr;
           });
  }

  // Whether the keeper, which lacks the latest definition, is given the saved one. Otherwise it
  // keeps its own.
  bool needs_saved_definition() const {
    if (own_.copy == Host::kNone) return true;
    // An arriving copy of a transient domain leaves no definition when it is ended.
    if (facts_.saved == SettleFacts::kTransient && own_.copy == Host::kHasProcess &&
        keeper_ != moves_.back().source)
      return true;
    const auto is_half_defined = [&](const Move& move) {
      return move.keeper == keeper_ && move.award == Move::kIsDefining;
    };
    // XML that was defined by hand lacks the autostart and the checkpoints. But a move that the
    // store has forgotten may have ended there long ago, and its owner may have removed them since.
    const auto may_have_ended_there = [&](const Move& move) {
      const bool is_named =
          keeper_ == move.source || keeper_ == move.destination || keeper_ == move.keeper;
      return move.kind == Move::kUnknown &&
             (is_named || (answers(move.source) && answers(move.destination)));
    };
    return any_move(is_half_defined) ||
           (facts_.saved != SettleFacts::kNotSaved && startable_.contains(keeper_) &&
            !any_move(may_have_ended_there));
  }

  // The host whose own disks have the domain's current files: its TPM's state and its firmware
  // variables. Empty if neither the store nor the move's files show it. A definition shows nothing,
  // since `virsh migrate` leaves one behind with such files.
  std::string current_files_after(const Move& move) const {
    const MoveFile *left = file_on(move.source, move), *arrived = file_on(move.destination, move);
    // A source whose disk was replaced or restored has made its file anew, with itself as both
    // ends.
    if (left != nullptr && left->destination != move.destination) return "";
    if (left != nullptr && arrived != nullptr && arrived->never_ran) return move.source;
    if (move.kind == Move::kUnknown) return move.is_of_upgrade ? move.source : "";
    return move.is_returned && arrived != nullptr ? move.destination : move.keeper;
  }

  // The keeper's own files count only if they are current, or on the administrator's word.
  Award::State state_to_require() const {
    const auto was_awarded = [&](const Move& move) {
      return move.kind == Move::kDecided && move.award != Move::kNoAward && move.keeper == keeper_;
    };
    if (request_.accepts_state || keeper_runs() || resumes_keepers_copy() ||
        every_move(was_awarded))
      return Award::kUnchecked;
    const auto is_current = [&](const Move& move) { return current_files_after(move) == keeper_; };
    return every_move(is_current) ? Award::kAnyStorage : Award::kSharedStorage;
  }

  Award::Terms terms_for(const Move& move, const Award& award) const {
    Award::Terms terms;
    // The same path may lead to other files there. The move has checked that for its own ends. A
    // definition on another host shows nothing, since it may be of any age.
    if (!award.as_it_is && keeper_ != move.source && keeper_ != move.destination) {
      terms.compare_files_with = answers(move.source)        ? move.source
                                 : answers(move.destination) ? move.destination
                                                             : "";
    }
    for (const std::string& end : {move.source, move.destination}) {
      // The keeper may run the domain without a definition.
      terms.takes_a_definition |=
          award.as_it_is && end != keeper_ && host(end).file && host(end).copy == Host::kShutOff;
      // A store that does not know a move may have the definition of an earlier one.
      if (award.defines && own_.copy == Host::kNone && move.kind == Move::kUnknown &&
          file_on(end, move) != nullptr)
        terms.may_have_later_definition.insert(end);
    }
    terms.only_ends_wait =
        award.as_it_is && moves_.size() == 1 && move.awaits_search && move.keeper == keeper_;
    // The source's hook is told where it runs. But a destination that loses to a running domain
    // keeps a definition that has been edited, and its move would never end.
    const bool has_arrived =
        keeper_ == move.destination || (answers(move.destination) && !host(move.destination).file);
    terms.may_run =
        resumes_keepers_copy() || (keeper_runs() && keeper_ != move.source && has_arrived);
    return terms;
  }

  Award award(bool as_it_is) const {
    Award award{.as_it_is = as_it_is,
                .defines = !as_it_is && needs_saved_definition(),
                .resumes_on_word = resumes_on_word(),
                .state = state_to_require()};
    for (const Move& move : moves_) award.terms.push_back(terms_for(move, award));
    return award;
  }

  const SettleFacts& facts_;
  const SettleFacts::Request& request_ = facts_.request;
  const std::vector<Move>& moves_ = facts_.moves;
  const std::string& keeper_ = request_.keeper;
  const Host& own_ = host(keeper_);
  // A host that has the domain only behind a move file, and does not run it, is in none of these.
  Hosts running_;
  Hosts startable_;
  Hosts just_left_;  // but for the keeper
  Hosts silent_;
};

}  // namespace

SettleDecision decide(const SettleFacts& facts) { return Case(facts).decide(); }

}  // namespace gangway::control

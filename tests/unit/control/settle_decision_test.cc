// decide() over every state of three hosts and of a move between two of them, whether or not it can
// arise, with each option of the request. Then the same with a second move.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "control/settle/decision.h"

namespace gangway::control {
namespace {

using Host = SettleFacts::Host;
using Move = SettleFacts::Move;
using MoveFile = SettleFacts::MoveFile;

constexpr uint64_t kMove = 7;
const MoveFile kHeld{kMove, "to"}, kRuns{kMove, "to", true}, kNeverRan{kMove, "to", false, true},
    kMadeAnew{kMove, "from"}, kUnreadable{};

std::vector<Host> host_states(const std::vector<std::optional<MoveFile>>& files) {
  std::vector<Host> all{{Host::kUnregistered}, {Host::kUnheard}, {Host::kOff}};
  for (const auto copy : {Host::kNone, Host::kShutOff, Host::kHasProcess}) {
    for (const auto& file : files) all.push_back({Host::kListed, copy, file});
  }
  return all;
}

Move move_of(
    Move::Kind kind, std::string keeper, std::function<void(Move&)> change = [](Move&) {}) {
  Move move{.kind = kind, .id = kMove, .source = "from", .destination = "to", .keeper = keeper};
  if (!keeper.empty()) move.outcome = keeper == "from" ? Move::kAborted : Move::kCommitted;
  change(move);
  return move;
}

std::vector<Move> move_states() {
  const auto returned = [](Move& move) { move.is_returned = move.is_shut_off = true; };
  const auto rebooted = [](Move& move) { move.awaits_search = true; };
  const auto upgraded = [](Move& move) { move.is_of_upgrade = true, move.destination = "from"; };
  std::vector<Move> all{
      move_of(Move::kUncommitted, "from", returned),
      move_of(Move::kDecided, "from", returned),
      move_of(Move::kUnknown, ""),
      move_of(Move::kUnknown, "", upgraded),
      move_of(Move::kDecided, "from", upgraded),
      move_of(Move::kDecided, "from", [](Move& move) { move.award = Move::kAwarded; })};
  for (const char* end : {"from", "to"}) {
    all.push_back(move_of(Move::kUnknown, end));
    all.push_back(move_of(Move::kDecided, end));
    all.push_back(move_of(Move::kDecided, end, rebooted));
  }
  all.push_back(move_of(Move::kDecided, "from", [](Move& move) { move.disks_host = "from"; }));
  all.push_back(move_of(Move::kUncommitted, "from",
                        [&](Move& move) { returned(move), move.disks_host = "to"; }));
  for (const auto award : {Move::kAwarded, Move::kIsDefining, Move::kHasDefined}) {
    all.push_back(move_of(Move::kDecided, "third",
                          [&](Move& move) { move.award = award, move.is_shut_off = true; }));
  }
  return all;
}

using Visit = std::function<void(SettleFacts&)>;

void with_each_state_of_the_hosts(SettleFacts& facts, const Visit& visit) {
  static const auto kSources = host_states({{}, kHeld, kRuns, kMadeAnew, kUnreadable}),
                    kDestinations = host_states({{}, kHeld, kRuns, kNeverRan, kUnreadable}),
                    kOthers = host_states({{}});
  for (const Host& source : kSources) {
    facts.hosts["from"] = source;
    for (const Host& destination : kDestinations) {
      facts.hosts["to"] = destination;
      for (const Host& other : kOthers) {
        facts.hosts["third"] = other;
        for (const auto& [name, host] : facts.hosts) {
          facts.request.keeper = name;
          if (host.answer == Host::kListed) visit(facts);
        }
      }
    }
  }
}

void with_each_option(SettleFacts& facts, const Visit& visit) {
  SettleFacts::Request& request = facts.request;
  const auto with = [&](auto& field, auto value) {
    const auto before = std::exchange(field, value);
    visit(facts);
    field = before;
  };
  with(request.is_one_of_all, true);
  for (const auto paused : {PausedCopy::kResume, PausedCopy::kDiscard, PausedCopy::kKeep}) {
    request.paused = paused;
    visit(facts);
    for (bool* option : {&request.names_disks, &request.ignores_silent_hosts,
                         &request.accepts_state, &request.accepts_old_disks, &facts.is_moving,
                         &facts.awaits_former_hosts, &facts.keeper_may_go_down})
      with(*option, true);
    for (const auto saved : {SettleFacts::kNotSaved, SettleFacts::kTransient})
      with(facts.saved, saved);
    Host& destination = facts.hosts["to"];
    if (destination.answer != Host::kListed) continue;
    with(destination.has_just_left, true);
    with(destination.is_tidying_up, true);
  }
}

void for_all_inputs(const Visit& visit) {
  const Visit with_options = [&](SettleFacts& facts) { with_each_option(facts, visit); };
  SettleFacts facts{.saved = SettleFacts::kPersistent};
  for (const auto& settled :
       std::vector<std::optional<SettleFacts::Settled>>{{}, {{"to", false}}, {{"to", true}}}) {
    facts.settled = settled;
    with_each_state_of_the_hosts(facts, with_options);
  }
  for (const Move& move : move_states()) {
    facts.moves = {move};
    with_each_state_of_the_hosts(facts, with_options);
    for (Move second : move_states()) {
      second.id = kMove + 1;
      second.destination = second.is_of_upgrade ? "from" : "third";
      facts.moves = {move, second};
      with_each_state_of_the_hosts(facts, visit);
    }
  }
}

std::string text_of(const SettleFacts& in) {
  std::string text =
      fmt::format("on {}, paused copy {}", in.request.keeper, int(in.request.paused));
  for (const auto& [name, host] : in.hosts) {
    text += fmt::format("; {}: answer {}, copy {}", name, int(host.answer), int(host.copy));
    if (const auto& file = host.file)
      text +=
          fmt::format(", file {} runs {} never ran {}", file->move, file->runs, file->never_ran);
  }
  for (const Move& move : in.moves) {
    text += fmt::format("; move {} to {}: kind {}, keeper '{}', returned {}, award {}", move.id,
                        move.destination, int(move.kind), move.keeper, move.is_returned,
                        int(move.award));
  }
  return text;
}

// What the manual promises, said without the code's own helpers. Each test is of one award.
struct Promises {
  bool has(const auto& test) const { return std::ranges::any_of(in.moves, test); }
  bool is_end(const Move& move) const {
    return keeper == move.source || keeper == move.destination;
  }
  bool runs(const std::string& name) const {
    const Host& host = in.hosts.at(name);
    const bool is_spare = !host.file && has([&](const Move& move) {
      return move.kind == Move::kUncommitted && move.source == name;
    });
    return host.copy == Host::kHasProcess && (!host.file || host.file->runs) && !is_spare;
  }
  bool resumes() const {
    return !runs(keeper) && std::ranges::any_of(award.terms, &Award::Terms::may_run);
  }

  const char* broken_about_hosts() const {
    for (const auto& [name, host] : in.hosts) {
      if (name != keeper && runs(name)) return "it runs on another host";
      if (name != keeper && host.has_just_left) return "it may be in no list";
      if (host.answer == Host::kUnheard && !runs(keeper) && !in.request.ignores_silent_hosts)
        return "it may run on a silent host";
      const bool had_it = has([&](const Move& move) {
        return move.kind == Move::kUnknown ? name == move.source || name == move.destination
                                           : name == move.keeper;
      });
      if (had_it && host.answer == Host::kUnheard) return "its former keeper is only silent";
      const bool has_always_had_it = !has([&](const Move& move) { return move.keeper != keeper; });
      if (name != keeper && host.copy == Host::kShutOff && !host.file && name != "from" &&
          own.copy != Host::kHasProcess && !has_always_had_it)
        return "two hosts could start it";
    }
    if (in.awaits_former_hosts && !runs(keeper)) return "it may run on an unknown host";
    if (has([&](const Move& move) {
          return move.kind == Move::kUncommitted &&
                 in.hosts.at(move.destination).answer != Host::kOff;
        }))
      return "its move may yet commit";
    return nullptr;
  }

  const char* broken_about_memory() const {
    const Host &source = in.hosts.at("from"), &destination = in.hosts.at("to");
    const bool never_arrived = destination.file && destination.file->never_ran;
    if (resumes() && (own.copy != Host::kHasProcess || in.request.paused == PausedCopy::kDiscard))
      return "there is nothing to resume";
    if (resumes() && !award.resumes_on_word && !has([&](const Move& move) {
          return (never_arrived && keeper == move.source) ||
                 (move.keeper == keeper && !move.is_shut_off);
        }))
      return "a stale copy is resumed without the administrator's word";
    if (award.resumes_on_word &&
        (in.request.paused != PausedCopy::kResume || has([](const Move& move) {
           return move.kind != Move::kUnknown || move.outcome == Move::kCommitted;
         })))
      return "a word overrules the store";
    const Move& move = in.moves[0];
    const bool may_be_only_memory = move.kind == Move::kUnknown && !move.is_of_upgrade &&
                                    source.copy == Host::kHasProcess && source.file &&
                                    source.file->move == kMove && !source.file->runs;
    if (may_be_only_memory && !runs(keeper) && !(keeper == "from" && resumes()) &&
        in.request.paused != PausedCopy::kDiscard)
      return "a paused guest is ended on a guess";
    return nullptr;
  }

  const char* broken_about_files() const {
    if (award.as_it_is && (own.copy == Host::kNone || award.defines || in.request.names_disks))
      return "the keeper does not stay as it is";
    if (own.copy == Host::kNone && !award.defines) return "no host defines it";
    if (award.defines && in.saved == SettleFacts::kNotSaved) return "there is nothing to define";
    if (runs(keeper) && !award.as_it_is) return "a running domain is changed";
    for (size_t i = 0; i < in.moves.size(); ++i) {
      if (!award.as_it_is && !is_end(in.moves[i]) && !award.terms.at(i).compare_files_with)
        return "a third host's storage is not compared";
    }
    const bool is_trusted = in.request.accepts_state || runs(keeper) || resumes();
    if (!is_trusted && award.state != Award::kSharedStorage &&
        has([&](const Move& move) { return !is_end(move) && move.keeper != keeper; }))
      return "it gets the TPM of a host that never ran it";
    const Move& move = in.moves[0];
    if (!is_trusted && award.state != Award::kSharedStorage && move.kind == Move::kDecided &&
        move.keeper == "to" && keeper == "from" &&
        !(in.hosts.at("to").file && in.hosts.at("to").file->never_ran))
      return "it gets the TPM from before its move";
    if (in.keeper_may_go_down && own.copy != Host::kHasProcess && !own.file)
      return "it enters a host that was called safe";
    return nullptr;
  }

  const char* broken() const {
    if (const char* promise = broken_about_hosts()) return promise;
    if (award.ends_without_domain) {
      const auto has_it = [](const auto& host) { return host.second.copy != Host::kNone; };
      const bool is_gone = std::ranges::none_of(in.hosts, has_it) && own.file &&
                           !has([](const Move& move) { return move.kind != Move::kUnknown; });
      return is_gone && in.request.paused == PausedCopy::kDiscard && !award.defines
                 ? nullptr
                 : "a domain is given up although a host may have it";
    }
    const auto has_them_elsewhere = [&](const Move& move) {
      return !move.disks_host.empty() && move.disks_host != keeper;
    };
    if (has(has_them_elsewhere) && !runs(keeper) &&
        !(in.request.accepts_old_disks && own.copy != Host::kNone))
      return "it gets local disks that are old, or that it never had";
    if (in.request.is_one_of_all)
      return award.as_it_is && !award.defines ? nullptr : "--all defines";
    if (const char* promise = broken_about_memory()) return promise;
    return broken_about_files();
  }

  const SettleFacts& in;
  const Award& award;
  const std::string& keeper = in.request.keeper;
  const Host& own = in.hosts.at(keeper);
};

TEST(SettleDecision, KeepsEveryPromiseAndHasNoUnusedRefusal) {
  std::set<Refusal::Cause> causes;
  std::map<std::string, std::string> broken;  // the first input for each promise
  size_t awards = 0, repeats = 0;
  for_all_inputs([&](const SettleFacts& in) {
    const SettleDecision decision = decide(in);
    const char* promise = nullptr;
    if (const auto* refusal = std::get_if<Refusal>(&decision)) {
      causes.insert(refusal->cause);
    } else if (const auto* award = std::get_if<Award>(&decision)) {
      ++awards;
      promise = Promises{in, *award}.broken();
    } else {
      ++repeats;
      const Host& own = in.hosts.at(in.request.keeper);
      if (!in.moves.empty() || own.copy == Host::kNone || own.file)
        promise = "a repeat succeeds although the domain cannot be started";
    }
    if (promise != nullptr && !broken.contains(promise)) broken[promise] = text_of(in);
  });
  for (const auto& [promise, input] : broken) ADD_FAILURE() << promise << ": " << input;
  EXPECT_EQ(causes.size(), Refusal::kCopyInDoubt + 1);
  EXPECT_GT(awards, 0);
  EXPECT_GT(repeats, 0);
}

// Promise 3: once a lost end is confirmed off, the other end can always have the domain, unless it
// has local disks.
TEST(SettleDecision, GivesADomainToTheOtherEndOfItsMove) {
  for (const Move& move : move_states()) {
    if (move.is_of_upgrade || !move.disks_host.empty()) continue;
    for (const auto& [keeper, lost] : {std::pair{"from", "to"}, {"to", "from"}}) {
      if (move.kind == Move::kUncommitted && lost != move.destination) continue;
      for (const Host& own : host_states({{}, kHeld, kRuns, kNeverRan})) {
        if (own.answer != Host::kListed) continue;
        const SettleFacts facts{.request = {keeper, PausedCopy::kDiscard},
                                .hosts = {{keeper, own}, {lost, {Host::kOff}}},
                                .moves = {move},
                                .saved = SettleFacts::kPersistent};
        EXPECT_TRUE(std::holds_alternative<Award>(decide(facts))) << text_of(facts);
      }
    }
  }
}

TEST(SettleDecision, FindsTheCurrentDisksOfAMoveThatTheStoreHasLost) {
  MoveFile file = kHeld;
  file.has_local_disks = file.is_of_shut_off = true;
  const Host fenced{Host::kListed, Host::kShutOff, file}, settled{Host::kListed, Host::kShutOff},
      empty{Host::kListed}, off{Host::kOff};
  const auto owners = [](const Host& source, const Host& destination) {
    std::string awarded;
    for (const char* keeper : {"from", "to"}) {
      const SettleFacts facts{.request = {keeper},
                              .hosts = {{"from", source}, {"to", destination}},
                              .moves = {move_of(Move::kUnknown, "")},
                              .saved = SettleFacts::kPersistent};
      if (facts.hosts.at(keeper).answer == Host::kListed &&
          std::holds_alternative<Award>(decide(facts)))
        awarded += keeper;
    }
    return awarded;
  };
  EXPECT_EQ(owners(fenced, fenced), "from");
  EXPECT_EQ(owners(fenced, settled), "to");
  EXPECT_EQ(owners(settled, fenced), "from");
  for (const Host& other : {empty, off})
    EXPECT_EQ(owners(fenced, other) + owners(other, fenced), "");
}

TEST(SettleDecision, EndsTheLostMoveOfADeletedDomainOnlyWithDiscard) {
  for (const bool has_local_disks : {false, true}) {
    MoveFile file = kHeld;
    file.has_local_disks = has_local_disks;
    SettleFacts facts{
        .request = {"to"},
        .hosts = {{"from", {Host::kListed, Host::kNone, file}}, {"to", {Host::kListed}}},
        .moves = {move_of(Move::kUnknown, "")},
        .saved = has_local_disks ? SettleFacts::kPersistent : SettleFacts::kNotSaved};
    EXPECT_EQ(std::get<Refusal>(decide(facts)).discard_on, "from");
    facts.request = {"from", PausedCopy::kDiscard};
    EXPECT_EQ(std::holds_alternative<Refusal>(decide(facts)), has_local_disks);
    facts.request.accepts_old_disks = has_local_disks;
    EXPECT_TRUE(std::get<Award>(decide(facts)).ends_without_domain);
  }
}

TEST(SettleDecision, AcceptsATornCopyOnNobodysWord) {
  for (const bool is_torn : {false, true}) {
    MoveFile file = kHeld;
    file.has_local_disks = true;
    file.has_torn_disks = is_torn;
    const SettleFacts facts{
        .request = {.keeper = "to", .accepts_old_disks = true},
        .hosts = {{"from", {Host::kOff}}, {"to", {Host::kListed, Host::kShutOff, file}}},
        .moves = {move_of(Move::kUnknown, "")},
        .saved = SettleFacts::kPersistent};
    EXPECT_EQ(std::holds_alternative<Award>(decide(facts)), !is_torn);
  }
}

TEST(SettleDecision, ATransientDomainNeedsOnlyItsMovesWholeCopyAndTheWord) {
  MoveFile whole = kNeverRan;
  whole.has_local_disks = true;
  const SettleFacts facts{
      .request = {.keeper = "to", .accepts_old_disks = true},
      .hosts = {{"from", {Host::kOff}}, {"to", {Host::kListed, Host::kNone, whole}}},
      .moves = {move_of(Move::kDecided, "from", [](Move& move) { move.disks_host = "from"; })},
      .saved = SettleFacts::kTransient};
  const auto cause_with = [&](const std::function<void(SettleFacts&)>& change) {
    SettleFacts changed = facts;
    change(changed);
    return std::get<Refusal>(decide(changed)).cause;
  };
  ASSERT_TRUE(std::holds_alternative<Award>(decide(facts)));
  EXPECT_TRUE(std::get<Award>(decide(facts)).defines);
  EXPECT_EQ(cause_with([](auto& it) { it.request.accepts_old_disks = false; }),
            Refusal::kDisksMayBeOld);
  EXPECT_EQ(cause_with([](auto& it) { it.hosts["to"].file->has_torn_disks = true; }),
            Refusal::kKeeperLacksDisks);
  EXPECT_EQ(cause_with([](auto& it) { it.hosts["to"].file.reset(); }), Refusal::kKeeperLacksDisks);
  EXPECT_EQ(cause_with([](auto& it) { it.saved = SettleFacts::kPersistent; }),
            Refusal::kKeeperLacksDisks);
}

}  // namespace
}  // namespace gangway::control

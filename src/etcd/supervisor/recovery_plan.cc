#include "etcd/supervisor/recovery_plan.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "etcd/supervisor/history.h"

namespace gangway::etcd {
namespace {

constexpr size_t kRoundsOfPatience = 8;

// Not from a restored database, to which the entries of the others' logs would be applied again.
bool can_start(const LogEnd& log) { return log.term > 0 && !log.is_restored(); }

// For members of which none has a log with a history.
Plan plan_founding(const Logs& logs) {
  std::vector<std::string> with_data;
  std::vector<std::string> not_restored;
  for (const auto& [name, log] : logs) {
    if (log.damaged || log.has_records) with_data.push_back(name);
    if (!log.is_restored()) not_restored.push_back(name);
  }
  if (!with_data.empty() && !not_restored.empty()) {
    throw Error(Error::kConflict,
                "no member has a readable log, and no new store is made over the data on {}. To "
                "restore a backup, do so on {} too; see docs/store.md",
                fmt::join(with_data, " and "), fmt::join(not_restored, " and "));
  }
  Plan plan;
  const auto& [first, first_log] = *logs.begin();
  for (const auto& [name, log] : logs) {
    // Raft compares only logs, so each member would go on with its own records.
    if (log.latest_record != first_log.latest_record) {
      throw Error(Error::kConflict,
                  "{} and {} were restored from different backups; restore the same file on every "
                  "member",
                  first, name);
    }
    // A restored log has one entry for each member. With fewer, each could be a store of its own.
    if (log.is_restored() && log.index != logs.size()) {
      throw Error(Error::kConflict,
                  "{} was restored for a store of {}, but store.members has {} names; restore "
                  "again, with all of those in --initial-cluster",
                  name, log.index, logs.size());
    }
    plan[name] = with_data.empty() ? proto::StartMember::BOOTSTRAP : proto::StartMember::FROM_LOG;
  }
  return plan;
}

// Leaves out the member that is rejoining. It is no lost disk, since all that it acknowledged was
// put on a majority without it, and however long its log is, it can elect nobody. Only one member
// rejoins at a time. If more say so, one has an old disk, and none is believed. But of five,
// one may also have lost its turn. Its log is then the shorter, or the other has hardly begun.
Logs of_voters(size_t members, Logs logs) {
  const auto has_no_vote = [](const auto& log) { return log.second.has_no_vote; };
  const auto rejoining = std::ranges::count_if(logs, has_no_vote);
  if (rejoining == 1) std::erase_if(logs, has_no_vote);
  if (rejoining > 1 && members > 3) {
    const auto longest = std::ranges::max_element(
        logs, {}, [](const auto& log) { return std::pair(log.second.has_no_vote, log.second); });
    if (longest->second.has_history()) logs.erase(longest);
  }
  for (auto& [name, log] : logs) log.has_no_vote = log.has_open_promotion = false;
  return logs;
}

// A member whose etcd keeps dying is passed over like a lost disk. But its disk may be sound, and
// then another may be the one that was rolled back. So some other log must reach as far as its own.
Logs without_the_dying(Logs logs, const std::set<std::string>& abandoned) {
  std::map<std::string, std::pair<uint64_t, uint64_t>> dying;
  std::pair<uint64_t, uint64_t> best;
  for (auto& [name, log] : logs) {
    const std::pair end(log.term, log.index);
    const bool counts = !abandoned.contains(name);
    if (counts && log.keeps_dying) dying[name] = end;
    if (counts && !log.keeps_dying) best = std::max(best, end);
    if (log.keeps_dying) log = {.damaged = true};
  }
  for (const auto& [name, end] : dying) {
    if (end <= best) continue;
    throw Error(Error::kConflict,
                "etcd keeps dying on {}, which may hold decisions that no other member has; its "
                "log says why. If that cannot be mended, see --abandon in docs/store.md",
                name);
  }
  return logs;
}

// For a member with the best log. etcd counts a new voter only once it has applied the promotion,
// and a blackout can make it forget that this was committed. It then waits for voters that are not
// started, or is itself the learner. No other log can win an election, so its entries would be
// committed anyway, and etcd answers no client until a majority has them.
proto::StartMember::How how_to_lead(const LogEnd& log) {
  return log.has_open_promotion ? proto::StartMember::PROMOTING : proto::StartMember::FROM_LOG;
}

// `store.members` has a new name before etcd has, so etcd may need fewer votes than that suggests.
// A member without a list goes by any other's.
bool could_elect(const std::set<std::string>& laggards, const KnownVoters& known) {
  const bool all_know =
      std::ranges::all_of(laggards, [&](auto& name) { return known.contains(name); });
  return std::ranges::any_of(known, [&](const auto& list) {
    const size_t votes =
        std::ranges::count_if(laggards, [&](auto& name) { return list.second.contains(name); });
    return (laggards.contains(list.first) || !all_know) && votes >= majority_of(list.second.size());
  });
}

}  // namespace

void check_one_store(const std::map<std::string, proto::SeenHistory>& histories) {
  for (const auto& [name, seen] : histories) {
    for (const auto& [other_name, other] : histories) {
      if (descends_from(seen, other) || descends_from(other, seen)) continue;
      throw Error(Error::kConflict,
                  "WRONG STORE: the disks of {} and {} each have decisions that the other lacks; "
                  "see docs/store.md",
                  name, other_name);
    }
  }
}

void mark_unseated(size_t members, Logs& halted, const std::map<std::string, Seats>& seats,
                   const std::set<std::string>& abandoned) {
  // Of an even number, its vote may be needed to commit its removal, and is not needed afterwards.
  if (members % 2 == 0) return;
  // Only one member rejoins at a time.
  if (std::ranges::any_of(halted, [](const auto& log) { return log.second.has_no_vote; })) return;
  const auto end_of = [](const LogEnd& log) { return std::pair(log.term, log.index); };
  std::pair<uint64_t, uint64_t> best;
  for (const auto& [name, log] : halted) {
    if (!abandoned.contains(name)) best = std::max(best, end_of(log));
  }
  for (const auto& [witness, witnesses_log] : halted) {
    if (abandoned.contains(witness) || end_of(witnesses_log) != best) continue;
    for (auto& [name, log] : halted) {
      if (name == witness || !seats.at(witness).unseated.contains(seats.at(name).own)) continue;
      log.has_no_vote = true;
      return;
    }
  }
}

Plan plan_recovery(size_t members, const Logs& halted, const std::set<std::string>& abandoned,
                   size_t round, bool lacks_seats, const KnownVoters& known) {
  const size_t majority = majority_of(members);
  // Of an even number, half have a part in every majority, and so have every decision.
  if (halted.size() + majority <= members) {
    throw Error(Error::kConflict,
                "only {} of its {} members are here; start the others, on empty disks if need be",
                halted.size(), members);
  }
  const auto has_history = [](const auto& log) { return log.second.has_history(); };
  if (halted.size() == members && std::ranges::none_of(halted, has_history)) {
    return plan_founding(halted);
  }

  const Logs logs = without_the_dying(of_voters(members, halted), abandoned);
  LogEnd best;
  std::vector<std::string> lost;
  for (const auto& [name, log] : logs) {
    if (abandoned.contains(name)) continue;
    best = std::max(best, log);
    if (!log.has_history()) lost.push_back(name);
  }
  if (!best.has_history()) {
    throw Error(Error::kConflict,
                "no member has a readable log, except perhaps those that are to be abandoned");
  }
  if (!lost.empty() && lost.size() + abandoned.size() >= majority) {
    throw Error(Error::kConflict,
                "a majority of its disks is gone ({} came back empty or damaged), so the logs that "
                "are left may lack decisions; see --abandon in docs/store.md",
                fmt::join(lost, " and "));
  }
  // Half are abandoned; or one is, and one was rejoining. Those that are left can elect nobody.
  const bool are_too_few = logs.size() < majority;
  if (are_too_few && members >= 5) {
    throw Error(Error::kConflict,
                "one of the members that are here was rejoining, and has no vote; start one more, "
                "on an empty disk if need be");
  }

  // Only a majority could give new addresses their seats, and that majority has been given up.
  const bool starts_alone = are_too_few || (lacks_seats && abandoned.size() >= majority);
  for (const auto& [name, log] : logs) {
    if (starts_alone && !abandoned.contains(name) && log == best && !halted.at(name).has_no_vote)
      return {{name, proto::StartMember::ALONE}};
  }

  // A member without a log is started only if the others are too few, or have failed to elect a
  // leader. It is safer for it to rejoin later, above all if it has a damaged log to give up.
  const size_t with_logs =
      std::ranges::count_if(logs, [](auto& log) { return can_start(log.second); });
  Plan plan;
  std::vector<std::string> laggards;
  for (const auto& [name, log] : logs) {
    const bool is_needed = with_logs < majority || round >= (log.damaged ? kRoundsOfPatience : 1);
    if (log == best) plan[name] = how_to_lead(halted.at(name));
    if (log < best && (can_start(log) || is_needed)) laggards.push_back(name);
  }
  std::ranges::sort(laggards, std::greater(), [&](auto& name) { return logs.at(name); });
  const size_t voters = members - (halted.size() - logs.size());
  std::set<std::string> started;
  for (size_t i = 0; i < laggards.size() && started.size() + 1 < majority_of(voters); ++i) {
    const std::string& name = laggards[(round + i) % laggards.size()];
    started.insert(name);
    if (could_elect(started, known)) {
      started.erase(name);
      continue;
    }
    plan[name] =
        can_start(logs.at(name)) ? proto::StartMember::FROM_LOG : proto::StartMember::EMPTY;
  }
  return plan;
}

}  // namespace gangway::etcd

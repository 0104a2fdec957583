#include "etcd/supervisor/recovery_plan.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "etcd/supervisor/history.h"

namespace gangway::etcd {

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

std::map<std::string, proto::StartMember::How> plan_recovery(
    size_t members, const std::map<std::string, LogEnd>& logs,
    const std::set<std::string>& abandoned, size_t round) {
  const size_t majority = majority_of(members);
  if (logs.size() < majority) {
    throw Error(Error::kConflict,
                "only {} of its {} members are here; start the others, on empty disks if need be",
                logs.size(), members);
  }
  LogEnd best;
  std::vector<std::string> lost;
  for (const auto& [name, log] : logs) {
    if (!abandoned.contains(name)) best = std::max(best, log);
    if (!log.has_history()) lost.push_back(name);
  }

  std::map<std::string, proto::StartMember::How> plan;
  const bool any_damaged = std::ranges::any_of(logs, [](auto& log) { return log.second.damaged; });
  if (lost.size() == members && !any_damaged) {
    for (const auto& [name, log] : logs) plan[name] = proto::StartMember::BOOTSTRAP;
    return plan;
  }
  if (!best.has_history()) {
    throw Error(Error::kConflict,
                "no member has a readable log, except perhaps those that are to be abandoned");
  }
  std::erase_if(lost, [&](const std::string& name) { return abandoned.contains(name); });
  if (!lost.empty() && lost.size() + abandoned.size() >= majority) {
    throw Error(Error::kConflict,
                "a majority of its disks is gone ({} came back empty or damaged), so the logs that "
                "are left may lack decisions; see --abandon in docs/store.md",
                fmt::join(lost, " and "));
  }

  std::vector<std::string> laggards;
  for (const auto& [name, log] : logs) {
    if (log == best) plan[name] = proto::StartMember::FROM_LOG;
    if (log < best) laggards.push_back(name);
  }
  std::ranges::sort(laggards, std::greater(), [&](auto& name) { return logs.at(name); });
  for (size_t i = 0; i < std::min(laggards.size(), majority - 1); ++i) {
    const std::string& name = laggards[(round + i) % laggards.size()];
    plan[name] = logs.at(name).term > 0 ? proto::StartMember::FROM_LOG : proto::StartMember::EMPTY;
  }
  return plan;
}

}  // namespace gangway::etcd

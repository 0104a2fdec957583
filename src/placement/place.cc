#include "placement/room.h"

namespace gangway::placement {
namespace {

// A rack's hosts tend to be set up alike, so after this many failures the fault is taken for the
// rack's. A guest does not leave a rack sooner, since its pages would have to cross again.
constexpr int kFailuresForRack = 4;

// Has a mover avoid all hosts but the least suspect of those on which it fits.
void avoid_failed_hosts(Problem& problem, int number) {
  Problem::Mover& mover = problem.movers[number];
  std::vector<int> failed_in_rack(problem.racks.size());
  for (const int host : mover.failed_on) ++failed_in_rack[problem.hosts[host].rack];
  const Room room(problem);
  std::multimap<std::pair<int, int>, int> by_suspicion;
  for (int host = 0; host < std::ssize(problem.hosts); ++host) {
    if (!room.fits(number, host)) continue;
    const int of_rack = failed_in_rack[problem.hosts[host].rack] / kFailuresForRack;
    by_suspicion.emplace(std::pair(std::ranges::count(mover.failed_on, host), of_rack), host);
  }
  for (const auto& [suspicion, host] : by_suspicion) {
    if (suspicion != by_suspicion.begin()->first) mover.avoid.push_back(host);
  }
  std::ranges::sort(mover.avoid);
}

Assignment assign(const Problem& problem) {
  return leave_headroom(problem, spread(problem, search_preferred_first(problem)));
}

// Staged guests keep their places, unless that leaves others without one.
Assignment assign_around_staged(const Problem& problem) {
  Assignment staged = keep_staged(problem);
  const auto left_out = [](const Assignment& each) { return std::ranges::count(each, kNowhere); };
  if (left_out(staged) == std::ssize(staged)) return assign(problem);
  if (left_out(staged) == 0) return staged;
  Problem pinned = problem;
  for (size_t mover = 0; mover < staged.size(); ++mover) {
    if (staged[mover] == kNowhere) continue;
    std::vector<int>& avoid = pinned.movers[mover].avoid = {};
    for (int host = 0; host < std::ssize(problem.hosts); ++host) {
      if (host != staged[mover]) avoid.push_back(host);
    }
  }
  Assignment around = assign(pinned);
  if (left_out(around) == 0) return around;
  Assignment plain = assign(problem);
  return left_out(plain) < left_out(around) ? plain : around;
}

Placement solve(const Problem& problem) {
  const Assignment assignment = give_way_by_rank(problem, assign_around_staged(problem));
  return schedule(problem, follow_soft_groups(problem, assignment));
}

}  // namespace

Placement place(const Problem& problem) {
  Problem choosy = problem;
  for (int mover = 0; mover < std::ssize(problem.movers); ++mover) {
    if (!problem.movers[mover].failed_on.empty()) avoid_failed_hosts(choosy, mover);
  }
  Placement placement = solve(choosy);
  // Others may have taken the room on a mover's better hosts.
  bool was_too_choosy = false;
  for (const int mover : placement.unplaced) {
    const std::vector<int>& avoid = problem.movers[mover].avoid;
    was_too_choosy |= std::exchange(choosy.movers[mover].avoid, avoid) != avoid;
  }
  return was_too_choosy ? solve(choosy) : placement;
}

}  // namespace gangway::placement

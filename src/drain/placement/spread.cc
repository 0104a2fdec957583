// The search packs hosts tightly, to be sure that everything fits. Where there is room to spare it
// is better to use all of a rack's hosts: their processors and disks share the work, and each
// keeps some memory free for guests that must be restored.
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <tuple>

#include "drain/placement/room.h"

namespace gangway::drain {
namespace {

// The memory that each host would have left if `needed` were taken from those that have the most.
uint64_t even_level(const Room& room, const std::vector<int>& hosts, uint64_t needed) {
  std::vector<uint64_t> free;
  free.reserve(hosts.size());
  for (const int host : hosts) free.push_back(room.free_memory(host));
  std::ranges::sort(free, std::greater());
  uint64_t sum = 0;
  for (size_t used = 1; used <= free.size(); ++used) {
    sum += free[used - 1];
    if (sum < needed) continue;
    const uint64_t level = (sum - needed) / used;
    if (used == free.size() || level >= free[used]) return level;
  }
  return 0;
}

// Fills the hosts evenly, with like beside like: a page found on the host need not be fetched.
// Returns whether all the movers fitted.
bool spread_over(const Problem& problem, Room& room, int rack, const std::vector<int>& movers,
                 Assignment& assignment) {
  const auto& hosts = room.hosts_of(rack);
  uint64_t needed = 0;
  for (const int mover : movers) needed += problem.movers[mover].memory;
  const uint64_t level = even_level(room, hosts, needed);

  absl::flat_hash_map<Sample, absl::InlinedVector<uint32_t, 4>> holders;  // positions in `hosts`
  for (const int mover : movers) {
    const auto& guest = problem.movers[mover];
    std::vector<size_t> common(hosts.size());
    for (const Sample sample : guest.content->samples) {
      for (const uint32_t i : holders[sample]) ++common[i];
    }
    int best = kNowhere;
    std::tuple<bool, size_t, uint64_t> best_rank;
    for (size_t i = 0; i < hosts.size(); ++i) {
      if (!room.fits(mover, hosts[i])) continue;
      const uint64_t free = room.free_memory(hosts[i]);
      const bool stays_even = free - guest.memory >= level;
      const std::tuple rank(stays_even, stays_even ? common[i] : 0, free);
      if (best != kNowhere && rank <= best_rank) continue;
      best = i;
      best_rank = rank;
    }
    if (best == kNowhere) return false;
    room.take(mover, hosts[best]);
    assignment[mover] = hosts[best];
    for (const Sample sample : guest.content->samples) {
      if (auto& at = holders[sample]; std::ranges::count(at, best) == 0) at.push_back(best);
    }
  }
  return true;
}

}  // namespace

Assignment spread(const Problem& problem, const Assignment& packed) {
  std::vector<std::vector<int>> arriving(problem.racks.size());
  for (size_t mover = 0; mover < packed.size(); ++mover) {
    if (packed[mover] != kNowhere) arriving[problem.hosts[packed[mover]].rack].push_back(mover);
  }
  Room room(problem);
  Assignment assignment = packed;
  for (size_t rack = 0; rack < arriving.size(); ++rack) {
    auto& movers = arriving[rack];
    std::ranges::stable_sort(movers, std::greater(),
                             [&](int mover) { return problem.movers[mover].memory; });
    if (spread_over(problem, room, rack, movers, assignment)) continue;
    for (const int mover : movers) assignment[mover] = packed[mover];
  }
  return assignment;
}

}  // namespace gangway::drain

// The search packs guests into few racks, where they share the most pages. That may leave a host
// with no memory to spare, or with far more than its share of vCPUs. This step relieves such hosts
// within their racks, which costs no bytes. It uses other racks too if a host stands empty.
#include <cmath>

#include "placement/room.h"

namespace gangway::placement {
namespace {

constexpr double kSpareMemory = 0.1;  // of each host's, so that a guest can be started there
// A host may have one vCPU for each core, or else this many times the average of all hosts.
constexpr double kUnevenVcpus = 1.25;

Problem with_headroom(Problem problem) {
  double vcpus = 0, cores = 0, largest = 0;
  for (const Problem::Mover& mover : problem.movers) {
    vcpus += mover.vcpus;
    largest = std::max<double>(largest, mover.vcpus);
  }
  for (const Problem::Host& host : problem.hosts) {
    vcpus += host.vcpus;
    cores += host.cores;
  }
  for (Problem::Host& host : problem.hosts) {
    host.free_memory -= std::min<uint64_t>(host.free_memory, kSpareMemory * host.memory);
    if (host.cores == 0) continue;
    const double share = std::ceil(kUnevenVcpus * vcpus * host.cores / cores);
    host.max_vcpus = std::max({host.cores, share, largest});
  }
  return problem;
}

bool fits(const Problem& problem, const Assignment& assignment) {
  Room room(problem);
  for (int mover = 0; mover < std::ssize(assignment); ++mover) {
    if (assignment[mover] == kNowhere) continue;
    if (!room.fits(mover, assignment[mover])) return false;
    room.take(mover, assignment[mover]);
  }
  return true;
}

bool leaves_a_host_empty(const Problem& problem, const Assignment& assignment) {
  for (int host = 0; host < std::ssize(problem.hosts); ++host) {
    if (problem.hosts[host].free_memory == problem.hosts[host].memory &&
        std::ranges::count(assignment, host) == 0) {
      return true;
    }
  }
  return false;
}

// How many movers have a host, and how many of those need not move again. More is better.
std::pair<int, int> merit(const Problem& problem, const Assignment& assignment) {
  std::pair<int, int> counts;
  for (const int host : assignment) {
    if (host == kNowhere) continue;
    ++counts.first;
    counts.second += problem.racks[problem.hosts[host].rack].is_preferred;
  }
  return counts;
}

}  // namespace

Assignment leave_headroom(const Problem& problem, const Assignment& assignment) {
  const Problem roomy = with_headroom(problem);
  if (fits(roomy, assignment)) return assignment;
  Assignment same_racks = spread(roomy, assignment);
  if (fits(roomy, same_racks) || !leaves_a_host_empty(problem, same_racks)) return same_racks;
  Assignment wider = spread(roomy, search_preferred_first(roomy));
  return merit(problem, wider) >= merit(problem, assignment) ? wider : same_racks;
}

}  // namespace gangway::placement

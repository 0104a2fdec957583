// A guest whose pages are staged goes to the host that has them, or else to a neighbour, which can
// fetch them. In any other rack they would all have to cross again.
#include <numeric>

#include "placement/room.h"

namespace gangway::placement {

Assignment keep_staged(const Problem& problem) {
  std::vector<int> movers(problem.movers.size());
  std::iota(movers.begin(), movers.end(), 0);
  std::ranges::stable_sort(movers, std::greater(),
                           [&](int mover) { return problem.movers[mover].memory; });
  Room room(problem);
  Assignment assignment(movers.size(), kNowhere);
  for (const int mover : movers) {
    const int host = problem.movers[mover].staged_host;
    if (host != kNowhere && room.fits(mover, host)) room.take(mover, assignment[mover] = host);
  }
  for (const int mover : movers) {
    const int rack = problem.movers[mover].staged_rack;
    if (rack == kNowhere || assignment[mover] != kNowhere) continue;
    int& best = assignment[mover];
    for (const int host : room.hosts_of(rack)) {
      if (room.fits(mover, host) &&
          (best == kNowhere || room.free_memory(host) > room.free_memory(best))) {
        best = host;
      }
    }
    if (best != kNowhere) room.take(mover, best);
  }
  return assignment;
}

}  // namespace gangway::placement

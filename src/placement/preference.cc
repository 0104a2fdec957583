// A roll prefers the racks that are done, since a guest that goes there need not move again. That
// saves all of its bytes, which is more than any sharing of pages elsewhere could.
#include "placement/placement.h"

namespace gangway::placement {

Assignment search_preferred_first(const Problem& problem) {
  const auto is_preferred = [&](const Problem::Host& host) {
    return problem.racks[host.rack].is_preferred;
  };
  if (std::ranges::none_of(problem.hosts, is_preferred)) return search(problem);
  Problem narrow = problem;
  for (Problem::Host& host : narrow.hosts) {
    if (!is_preferred(host)) host.free_memory = 0;
  }
  Assignment first = search(narrow);
  if (std::ranges::count(first, kNowhere) == 0) return first;

  Problem rest = problem;  // in which those that have a host keep it
  for (size_t mover = 0; mover < first.size(); ++mover) {
    std::vector<int>& avoid = rest.movers[mover].avoid;
    for (int host = 0; host < std::ssize(problem.hosts); ++host) {
      if (first[mover] == kNowhere ? is_preferred(problem.hosts[host]) : host != first[mover])
        avoid.push_back(host);
    }
    std::ranges::sort(avoid);
  }
  Assignment second = search(rest);
  const auto left_out = std::ranges::count(second, kNowhere);
  if (left_out == 0) return second;
  Assignment plain = search(problem);
  return std::ranges::count(plain, kNowhere) < left_out ? plain : second;
}

}  // namespace gangway::placement

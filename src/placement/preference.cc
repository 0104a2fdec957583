// Some racks save all of a guest's bytes, which is more than any sharing of pages elsewhere could.
// So guests go there if they fit. A roll prefers the racks that are done, since a guest that goes
// there need not move again. Otherwise a guest prefers its own rack, from which nothing crosses the
// core.
#include "placement/placement.h"

namespace gangway::placement {

// A guest leaves a rack whose other hosts would take it in at less than this share of the speed.
constexpr double kSlowShare = 1.0 / 3;

Assignment search_preferred_first(const Problem& problem) {
  std::vector<double> speed(problem.racks.size());  // of its hosts together
  bool is_given = false;
  for (const Problem::Host& host : problem.hosts) {
    speed[host.rack] += host.bytes_per_second;
    is_given |= problem.racks[host.rack].is_preferred;
  }
  const auto can_stay = [&](const Problem::Mover& mover) {
    const double uplink = problem.racks[mover.source_rack].bytes_per_second;
    return speed[mover.source_rack] > kSlowShare * std::min(uplink, mover.source_bytes_per_second);
  };
  if (!is_given && std::ranges::none_of(problem.movers, can_stay)) return search(problem);
  const auto prefers = [&](const Problem::Mover& mover, int host) {
    const int rack = problem.hosts[host].rack;
    if (is_given) return problem.racks[rack].is_preferred;
    return rack == mover.source_rack || !can_stay(mover);
  };
  const auto avoid_if = [&](Problem::Mover& mover, const auto& test) {
    for (int host = 0; host < std::ssize(problem.hosts); ++host) {
      if (test(host)) mover.avoid.push_back(host);
    }
    std::ranges::sort(mover.avoid);
  };

  Problem narrow = problem;
  if (is_given) {  // this makes for a quicker search than long lists to avoid
    for (Problem::Host& host : narrow.hosts) {
      if (!problem.racks[host.rack].is_preferred) host.free_memory = 0;
    }
  } else {
    for (Problem::Mover& mover : narrow.movers)
      avoid_if(mover, [&](int host) { return !prefers(mover, host); });
  }
  Assignment first = search(narrow);
  if (std::ranges::count(first, kNowhere) == 0) return first;

  Problem rest = problem;  // in which those that have a host keep it
  for (size_t i = 0; i < first.size(); ++i) {
    avoid_if(rest.movers[i], [&](int host) {
      return first[i] == kNowhere ? prefers(problem.movers[i], host) : host != first[i];
    });
  }
  Assignment second = search(rest);
  const auto left_out = std::ranges::count(second, kNowhere);
  if (left_out == 0) return second;
  Assignment plain = search(problem);
  return std::ranges::count(plain, kNowhere) < left_out ? plain : second;
}

}  // namespace gangway::placement

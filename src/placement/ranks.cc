// The search places as much memory as it can. If that leaves a guest out, guests of lower ranks
// must give way to it, since an administrator has said which matter most.
#include <numeric>
#include <optional>

#include "placement/room.h"

namespace gangway::placement {
namespace {

using Movers = std::vector<int>;

class Displacer {
 public:
  Displacer(const Problem& problem, Assignment assignment)
      : problem_(problem), room_(problem), assignment_(assignment.size(), kNowhere) {
    for (int mover = 0; mover < std::ssize(assignment); ++mover) put(mover, assignment[mover]);
  }

  // Whoever is displaced has a lower rank, and so has its own turn later.
  Assignment run() {
    Movers movers(assignment_.size());
    std::iota(movers.begin(), movers.end(), 0);
    std::ranges::sort(movers, std::greater(), [&](int mover) { return weight(mover); });
    for (const int mover : movers) {
      if (assignment_[mover] == kNowhere) find_place(mover);
    }
    return assignment_;
  }

 private:
  std::tuple<int64_t, uint64_t, int> weight(int mover) const {
    return {problem_.movers[mover].rank, problem_.movers[mover].memory, mover};
  }

  void put(int mover, int host) {
    if (host == kNowhere) return;
    room_.take(mover, assignment_[mover] = host);
    on_host_[host].push_back(mover);
  }

  void take(int mover) {
    const int host = std::exchange(assignment_[mover], kNowhere);
    room_.give_back(mover, host);
    std::erase(on_host_[host], mover);
  }

  // Those that must leave the host for the mover, the weightiest first. Nothing if none would help.
  std::optional<Movers> in_the_way(int mover, int host) {
    Movers lower = on_host_[host];
    std::erase_if(lower, [&](int other) {
      return problem_.movers[other].rank >= problem_.movers[mover].rank;
    });
    std::ranges::sort(lower, std::greater(), [&](int other) { return weight(other); });
    for (const int other : lower) room_.give_back(other, host);
    const bool could_fit = room_.fits(mover, host);
    Movers leaving;
    for (const int other : lower) {
      room_.take(other, host);
      if (!could_fit || room_.fits(mover, host)) continue;
      room_.give_back(other, host);
      leaving.push_back(other);
    }
    for (const int other : leaving) room_.take(other, host);
    return could_fit ? std::optional(leaving) : std::nullopt;
  }

  void find_place(int mover) {
    std::optional<std::tuple<int64_t, size_t, uint64_t>> least;
    int best = kNowhere;
    for (int host = 0; host < std::ssize(problem_.hosts); ++host) {
      const auto leaving = in_the_way(mover, host);
      if (!leaving) continue;
      const std::tuple harm(leaving->empty() ? INT64_MIN : problem_.movers[leaving->front()].rank,
                            leaving->size(), room_.free_memory(host));
      if (least && *least <= harm) continue;
      least = harm;
      best = host;
    }
    if (best == kNowhere) return;
    for (const int other : in_the_way(mover, best).value_or(Movers())) take(other);
    put(mover, best);
  }

  const Problem& problem_;
  Room room_;
  Assignment assignment_;
  std::vector<Movers> on_host_{problem_.hosts.size()};
};

}  // namespace

Assignment give_way_by_rank(const Problem& problem, Assignment assignment) {
  int64_t highest_left_out = INT64_MIN, lowest_placed = INT64_MAX;
  for (size_t mover = 0; mover < assignment.size(); ++mover) {
    const int64_t rank = problem.movers[mover].rank;
    if (assignment[mover] == kNowhere) highest_left_out = std::max(highest_left_out, rank);
    if (assignment[mover] != kNowhere) lowest_placed = std::min(lowest_placed, rank);
  }
  if (highest_left_out <= lowest_placed) return assignment;
  return Displacer(problem, std::move(assignment)).run();
}

}  // namespace gangway::placement

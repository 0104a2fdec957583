// The search packs hosts tightly, to be sure that everything fits. Where there is room to spare it
// is better to use all of a rack's hosts: their processors and disks share the work, and each
// keeps some memory free for guests that must be restored.
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <tuple>

#include "placement/room.h"

namespace gangway::placement {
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

// The work of each host of a rack, for the guests that it takes and for those that it mirrors.
class Workloads {
 public:
  explicit Workloads(const Problem& problem) : problem_(problem) {}

  // How much the sum of the squares of the hosts' times would grow, if the host stored so many more
  // bytes for this guest. That is least for an idle host with idle mirrors.
  double cost(int host, const Problem::Mover& guest, double bytes) {
    double sum = growth(host, guest.content->host_work(bytes));
    for (const int mirror : mirrors_of(host, guest)) sum += growth(mirror, bytes);
    return sum;
  }
  void add(int host, const Problem::Mover& guest, double bytes) {
    work_[host] += guest.content->host_work(bytes);
    for (const int mirror : mirrors_of(host, guest)) work_[mirror] += bytes;
  }

 private:
  std::span<const int> mirrors_of(int host, const Problem::Mover& guest) const {
    if (!guest.is_mirrored) return {};
    return problem_.hosts[host].mirrors;
  }
  double growth(int host, double more) {
    return more * (2 * work_[host] + more) / problem_.hosts[host].bytes_per_second;
  }

  const Problem& problem_;
  absl::flat_hash_map<int, double> work_;
};

// Fills the hosts' memory evenly, and within that evens out their work. Similar guests go to the
// same host, since a page that is already on the host is neither fetched nor stored again. Returns
// whether all the guests fitted.
bool spread_over(const Problem& problem, Room& room, int rack, const std::vector<int>& movers,
                 Assignment& assignment) {
  const auto& hosts = room.hosts_of(rack);
  uint64_t needed = 0;
  for (const int mover : movers) needed += problem.movers[mover].memory;
  const uint64_t level = even_level(room, hosts, needed);

  Workloads workloads(problem);
  absl::flat_hash_map<Sample, absl::InlinedVector<uint32_t, 4>> holders;  // positions in `hosts`
  for (const int mover : movers) {
    const auto& guest = problem.movers[mover];
    const Content& content = *guest.content;
    std::vector<double> bytes(hosts.size(), content.disk_bytes());  // that each would store
    for (const Sample sample : content.samples) {
      for (const uint32_t i : holders[sample]) {
        bytes[i] = std::max(0.0, bytes[i] - content.bytes_per_sample * content.compressed_share);
      }
    }
    int best = kNowhere;
    std::tuple<bool, double, uint64_t> best_rank;
    for (size_t i = 0; i < hosts.size(); ++i) {
      if (!room.fits(mover, hosts[i])) continue;
      const uint64_t free = room.free_memory(hosts[i]);
      const std::tuple rank(free - guest.memory >= level,
                            -workloads.cost(hosts[i], guest, bytes[i]), free);
      if (best != kNowhere && rank <= best_rank) continue;
      best = i;
      best_rank = rank;
    }
    if (best == kNowhere) return false;
    room.take(mover, hosts[best]);
    workloads.add(hosts[best], guest, bytes[best]);
    assignment[mover] = hosts[best];
    for (const Sample sample : content.samples) {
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
    std::ranges::stable_sort(movers, std::greater(), [&](int mover) {
      return std::pair(problem.movers[mover].memory, problem.movers[mover].content->disk_bytes());
    });
    if (spread_over(problem, room, rack, movers, assignment)) continue;
    for (const int mover : movers) assignment[mover] = packed[mover];
  }
  return assignment;
}

}  // namespace gangway::placement

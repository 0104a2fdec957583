// Takes guests from the hosts of a rack that would finish late, and gives them to others. It has no
// I/O and no clock. journal/redirects.md has the reasoning and the measurements.
#pragma once

#include <functional>
#include <vector>

namespace gangway::placement {

// The guests that have yet to arrive in one rack. Work is in bytes, as in Content::host_work().
struct Arrivals {
  struct Host {
    double bytes_per_second = 0;  // 0 if it has not been measured
    bool is_slow = false;         // by its rack's verdict
  };
  struct Guest {
    int host = 0;
    double work = 0;
    double share_left = 1;
    double source_seconds = 0;  // that its source needs for all its guests
    bool has_started = false;
  };
  std::vector<Host> hosts;
  std::vector<Guest> guests;
  double uplink_seconds = 0;  // that the drain would still take if no host held it back
};

// Whether some host is much slower than its neighbours. If none is, rebalance() does nothing.
bool is_uneven(const std::vector<Arrivals::Host>& hosts);

// Calls `give` for each change that would pay, until one of its calls for that host returns true.
// It should return false if that guest cannot go to that host.
void rebalance(Arrivals arrivals, const std::function<bool(int guest, int host)>& give);

}  // namespace gangway::placement

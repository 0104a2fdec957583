// Finds the hosts of a rack that would finish late, and gives some of their guests to others. It
// has no I/O and no clock. journal/redirects.md has the reasoning and the measurements.
#pragma once

#include <functional>
#include <vector>

namespace gangway::placement {

// SpeedMeter estimates how fast one host can work, from the progress of its moves. It is a state
// machine without I/O.
//
// While a host's moves mostly wait for the uplink, their progress says little about the host. Only
// moves that have hardly waited for some time show its limit.
class SpeedMeter {
 public:
  // In the last `seconds`, the host's moves did this `work`, and waited for the uplink for this
  // share of the time. Call it only for times in which the host had cold pages to send or receive.
  void observe(double seconds, double work, double waiting_share);

  double seen() const;  // its recent bytes a second; 0 until enough has been observed
  bool is_at_its_limit() const;

 private:
  double observed_ = 0;
  double held_back_ = 0;  // for how long its moves have hardly waited
  // These three fade with age.
  double seconds_ = 0;
  double work_ = 0;
  double waited_ = 0;
};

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

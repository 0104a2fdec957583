#pragma once

#include "control/drain/forecast.h"
#include "control/drain/leaving_guest.h"

namespace gangway::control {

// The hosts that have been slow in one drain, for its report and its forecast. Loop only.
class SlowHosts {
 public:
  using Guests = std::map<std::string, LeavingGuest>;

  // Call these often: the first for each rack that the drain uses.
  void follow(const ClusterView& cluster, const std::string& rack);
  void observe(const Guests& guests, double cap_bytes_per_second, Time now);

  // How long the slowest of them needs to send its guests, at its own pace.
  double seconds_left() const;
  void add_to(api::Drain& progress) const;

 private:
  struct Host {
    std::string cause;
    bool is_slow = true;
    Forecast forecast;
    double seconds_left = 0;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace gangway::control

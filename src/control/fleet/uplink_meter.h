#pragma once

#include <deque>

#include "base/units.h"
#include "proto/api.pb.h"
#include "proto/rack.pb.h"

namespace gangway::control {

// Turns the counters that one rack's leaders report into its uplink's totals and rates. A state
// machine without I/O.
class UplinkMeter {
 public:
  // `cap` is the one that the leader has kept to since its last report.
  void note(const proto::RackReport& report, uint64_t cap, Time now);

  void add_totals(api::Uplink& uplink) const;  // since the first report
  void add_rates(api::Uplink& uplink) const;   // over about the last second

 private:
  struct Totals {
    Time at;
    uint64_t out = 0, in = 0, idle_us = 0;
    double out_seconds = 0, in_seconds = 0;  // that those bytes take, each at the cap of its time
  };

  int64_t term_ = 0;
  Totals counted_;              // that leader's counters at its last report
  std::deque<Totals> history_;  // sums across leaders, for about the last second
};

}  // namespace gangway::control

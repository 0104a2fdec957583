#pragma once

#include <deque>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Takes the time that reports have waited on one connection out of the age of their deliveries.
// Each report has its sender's time. One that took longer than the quickest of late was certainly
// sent that much before it arrived, however the two clocks are set. It has no I/O.
class ReportClock {
 public:
  static void stamp(proto::ReleaseGrant& report, Time now);
  void backdate(proto::ReleaseGrant& report, Time now);

 private:
  // The arrival of each, and its transit plus the clocks' offset. Both rise from front to back.
  std::deque<std::pair<Time, uint32_t>> quickest_;
};

}  // namespace gangway::rack

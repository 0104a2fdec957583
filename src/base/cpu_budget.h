#pragma once

#include <optional>

#include "base/units.h"

namespace gangway {

// A token bucket of CPU time. A state machine without I/O.
class CpuBudget {
 public:
  static constexpr double kMinCores = 0.25;  // the loop needs some in any case

  struct Limit {
    double cores = 0;
    Duration burst{};  // for how long unused cores are saved up

    bool operator==(const Limit&) const = default;
  };

  // `used` is all the CPU time that has counted so far. The bucket starts full.
  CpuBudget(Limit limit, Time now, Duration used);

  // How long work must wait until the use is within the limit again.
  Duration delay(Time now, Duration used);

  // Work that cannot wait, such as a pause, may overdraw the bucket. No more than this is paid
  // back, so that other work always goes on.
  static constexpr Duration kMaxDelay = 500ms;

 private:
  Limit limit_;
  Time updated_;
  Duration used_;
  double core_seconds_;
};

}  // namespace gangway

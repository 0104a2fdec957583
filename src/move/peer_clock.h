#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace gangway::move {

// Tells what another host's monotonic clock shows now, from readings that it has sent. A pause
// begins on one host and ends on another, and either may stall with a message in its socket.
class PeerClock {
 public:
  void note(int64_t reading_ns, Time heard_at) {
    before_ = latest_;
    latest_ = std::max<int64_t>(reading_ns, 0) - heard_at.time_since_epoch() / 1ns;
  }

  // It is early by a reading's delay, so it goes by the prompter of the last two. 0 without any.
  int64_t nanoseconds_at(Time own) const {
    const auto offset = std::max(before_, latest_);
    return offset ? static_cast<uint64_t>(*offset) + own.time_since_epoch() / 1ns : 0;
  }

 private:
  std::optional<int64_t> before_, latest_;  // by how much it is ahead of this host's
};

}  // namespace gangway::move

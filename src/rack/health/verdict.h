#pragma once

#include <map>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Decides whether this host is slow, and when to probe it. A state machine without I/O.
// journal/slow-hosts.md has the measurements.
//
// A resource is probed only when work waits for it. The host is slow if two probes in a row are far
// slower than the same probe on its neighbours. So when all are slow, none is.
class Verdict {
 public:
  using Resource = proto::Slowness;  // any but NOT_SLOW

  // Cores come first, since a host that is short of them is slow at everything.
  static constexpr std::array kResources{proto::SLOW_CORES, proto::SLOW_DISK, proto::SLOW_LINK};

  // Shares of the neighbours' speed. Equal machines differ by up to a factor of two.
  static constexpr double kSlowBelow = 1.0 / 3;
  static constexpr double kRecoveredAbove = 1.0 / 2;

  proto::Slowness slowness() const { return slowness_; }

  bool doubts_cores() const { return states_.at(proto::SLOW_CORES).in_doubt; }
  bool wants_probe(Resource resource, bool work_waits, Time now) const;
  // The two speeds are in the same unit. The neighbours' is 0 if there is no reason to ask them.
  void note_probe(Resource resource, double own_speed, double neighbours_speed, Time now);

 private:
  static constexpr Duration kShortestInterval = 2s;

  struct State {
    bool in_doubt = false;  // its last probe went against the verdict
    Time next_probe{};
    Duration interval = kShortestInterval;
  };

  std::map<Resource, State> states_{
      {proto::SLOW_CORES, {}}, {proto::SLOW_DISK, {}}, {proto::SLOW_LINK, {}}};
  proto::Slowness slowness_ = proto::NOT_SLOW;
  Duration recheck_interval_ = kShortestInterval;  // while it is slow
};

}  // namespace gangway::rack

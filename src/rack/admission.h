#pragma once

#include <map>
#include <vector>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Which moves out of a rack start when. A state machine without I/O.
//
// It runs as few as keep somebody always waiting for the uplink. The fewer, the sooner each is
// over, and the less its guest dirties meanwhile.
class Admission {
 public:
  static constexpr Duration kTick = 50ms;

  void set_orders(std::vector<proto::MoveOrder> orders);
  // Once a tick: how many senders were waiting for room on the average, and the share of the cap
  // that was granted.
  void observe(double waiting, double used);

  // The next order to start, if there is room for one. It then counts as running.
  const proto::MoveOrder* admit(Time now);
  void finished(uint64_t id, Time now);

  const std::map<uint64_t, proto::MoveOrder>& running() const { return running_; }
  bool idle() const { return orders_.empty() && running_.empty(); }

 private:
  static constexpr size_t kFewest = 3;

  std::vector<proto::MoveOrder> orders_;
  std::map<uint64_t, proto::MoveOrder> running_;
  std::map<uint64_t, Time> resting_;  // just run: the coordinator may not know yet
  size_t limit_ = kFewest;
  int crowded_ticks_ = 0;
};

}  // namespace gangway::rack

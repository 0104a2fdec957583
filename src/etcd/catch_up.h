// How fast a control host that has been away may get what it has missed. Its rack keeps room for
// that in its cap (control/state/reserves.h). docs/cap.md explains the numbers.
#pragma once

#include <deque>

#include "base/async.h"

namespace gangway::etcd {

// The bytes in any one second, with headers, for a store whose database has that size.
uint64_t catch_up_room(uint64_t database_bytes);
// The parts of that room. Two members are joined by two relays, and two daemons may be reading for
// each member that is behind.
uint64_t room_of_relay(uint64_t database_bytes);
uint64_t room_of_reader(uint64_t database_bytes);

// Limits the bytes in any one second. They pass at full speed until the limit is reached. An even
// pace would not do: until a follower has answered an append of 1 MiB, etcd sends it again at each
// heartbeat (journal/lowest-cap.md). Loop only.
class WindowLimiter {
 public:
  // Bytes that wait in a socket have escaped the limit. The kernel doubles this size.
  static constexpr int kSocketBuffer = 32 * kKiB;

  // Waits until these bytes fit, and counts them. Callers are served in order.
  Task<> take(uint64_t bytes, uint64_t limit);
  bool try_take(uint64_t bytes, uint64_t limit);  // counts them only if they fit now
  bool is_idle();                                 // nothing counts any more

 private:
  Semaphore turn_;
  std::deque<std::pair<Time, uint64_t>> counted_;  // until when, and how many bytes
  uint64_t sum_ = 0;
};

}  // namespace gangway::etcd

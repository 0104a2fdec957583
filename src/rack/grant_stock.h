#pragma once

#include <deque>

#include "base/units.h"

namespace gangway::rack {

// The grants that one sender has got ahead of time, and how many it should have. A state machine
// without I/O.
//
// A grant takes two round trips and six messages, through both leaders' loops. A fast sender that
// asked for each frame would mostly wait (journal/long-paths.md).
class GrantStock {
 public:
  // No longer than the gap between two leaders' grants, since a new leader does not know of them.
  static constexpr Duration kLifetime = 150ms;

  void add(size_t bytes, Time now);
  size_t take(size_t wanted);     // as many of those as there are; call drop_expired() first
  size_t drop_expired(Time now);  // returns their bytes
  size_t bytes() const { return bytes_; }

  void note_sent(size_t bytes, Time now);
  void note_answer(Duration took);  // to an ask
  // About what the sender will use while two asks are answered. What is left over when it stops is
  // lost to the uplink, so this is also a small share of all that it has sent.
  size_t target() const;

 private:
  std::deque<std::pair<Time, size_t>> grants_;  // each until that time
  size_t bytes_ = 0;
  uint64_t sent_ = 0;
  double sent_lately_ = 0;
  Time sent_at_{};
  Duration answer_time_{};  // a moving average
};

}  // namespace gangway::rack

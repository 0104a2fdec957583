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
  // A sender that has stopped gives its grants back after this time.
  static constexpr Duration kLifetime = 150ms;

  void add(size_t bytes, Time now);
  size_t take(size_t wanted);     // as many of those as there are; call drop_expired() first
  size_t drop_expired(Time now);  // returns their bytes
  size_t bytes() const { return bytes_; }

  void note_sent(size_t bytes, Time now);
  void note_answer(Duration took, Duration queued);  // to an ask, which waited so long for room
  // About what the sender will use while two asks are answered. What is left over when it stops is
  // held for a while, so this is also a small share of all that it has sent.
  size_t target(Time now) const;
  size_t used_in_travel(Time now) const;  // the same, if asks never had to wait for room

 private:
  Duration reach() const;
  double sent_lately(Time now) const;  // within about that time

  std::deque<std::pair<Time, size_t>> grants_;  // each until that time
  size_t bytes_ = 0;
  uint64_t sent_ = 0;
  double sent_lately_ = 0;
  Time sent_at_{};
  Duration answer_time_{};  // these two are moving averages
  Duration travel_time_{};
};

}  // namespace gangway::rack

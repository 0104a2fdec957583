#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Chooses which of the asks that wait for one direction of an uplink is granted next. A state
// machine without I/O. Each rule counts only among the asks that the earlier ones have left:
//
// 1. Only kMostHeld may be held at once. Another rack may hold only a part of what is free of
//    that, since it may never release it.
// 2. A rack that has a paused guest goes first, unless it has lately had much for those.
// 3. No rack gets over three times as much as another that is waiting, whatever it claims.
// 4. A restore or a rebuild goes before a move whose guest runs, but leaves those a share.
// 5. The earliest turn goes first.
//
// A `rack` is the one whose leader asks, and is empty for this rack's own hosts. Each `rate` is the
// uplink's, in bytes a second.
class AskQueue {
 public:
  // Of a second's budget. So the next leader never has to leave room for more.
  static constexpr double kMostHeld = 0.5;

  using Urgency = proto::AskGrant::Urgency;
  struct Ask {
    uint64_t id;
    uint64_t bytes;
    Urgency urgency;
    std::string rack;
  };

  void add(Ask ask, Time turn);
  const Ask* next(double rate) const;  // null if none may be granted until some are released
  // Removes what next() has returned, of which so many bytes are granted.
  void take(const Ask& ask, uint64_t granted, double rate);
  void note_hold(const std::string& rack, uint64_t bytes);  // that take() has not counted
  void note_release(const std::string& rack, uint64_t bytes);
  void note_charge(const std::string& rack, uint64_t bytes);
  void advance(Duration elapsed);

  uint64_t waiting_bytes() const { return waiting_bytes_; }
  uint64_t held_by_other_racks() const;

 private:
  // Each `double` is a count of bytes that fades within a second or so.
  struct Rack {
    std::array<std::multimap<Time, Ask>, proto::AskGrant::Urgency_ARRAYSIZE> waiting;  // by turn
    uint64_t held = 0;  // granted and not released
    double charged = 0;
    double granted = 0;
    double granted_in_pauses = 0;
  };
  struct Head;

  std::vector<Head> heads_that_may_hold_more(double rate) const;

  std::map<std::string, Rack> racks_;
  uint64_t waiting_bytes_ = 0;
  uint64_t held_ = 0;
  double granted_to_recoveries_ = 0;
  double granted_to_others_ = 0;
  // The uplink's time that has gone to recoveries. An ask does not age in that time, or the bulk
  // asks that they hold back would come before a paused guest's.
  Duration recovering_{};
};

}  // namespace gangway::rack

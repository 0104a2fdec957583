#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Admission decides which moves out of a rack start when, and which of them the uplink favours.
// It is a state machine without I/O. journal/admission.md has the measurements.
//
// It runs as many moves as keep some senders waiting for the uplink. Fewer would leave the uplink
// idle. More would only make each move last longer, while its guest goes on writing. A move that is
// slow, for whatever reason, leaves room on the uplink, and so another is started beside it.
//
// A move is *critical* if its hosts may need as long for it as the uplink needs for the whole rest
// of the drain. It would then end last, so it starts even if the uplink is full. The uplink serves
// first the moves that have most left to do.
class Admission {
 public:
  static constexpr Duration kTick = 200ms;

  struct Move {
    proto::MoveOrder order;
    proto::MoveProgress progress;
    double priority = 0;
    int ticks = 0, ticks_sending = 0;
  };

  // The orders replace the last ones. Running moves are not affected.
  void set_orders(const proto::SyncRack& sync_request);
  // Takes the averages of one tick: how many senders waited for room on either uplink, and the
  // share of the cap that was granted.
  void observe(double waiting, double used);

  // Returns the next order to start, if there is room for one. It then counts as running.
  const proto::MoveOrder* admit(Time now);
  // Only a move's own source is believed.
  void note_progress(const proto::MoveProgress& progress, std::string_view source);
  void note_busy(const std::string& host);  // it can do no more just now: see CoreWait
  void finished(uint64_t id, Time now);

  // Returns the priority of a move's cold pages, as of the last admit(). It is from 0 to 1, and is
  // 1 for the most critical move.
  double priority(uint64_t id, std::string_view source) const;

  const std::map<uint64_t, Move>& running() const { return running_; }
  bool idle() const { return orders_.empty() && running_.empty(); }
  size_t limit() const { return limit_; }  // of the moves that are still sending cold pages

 private:
  bool is_waiting(const proto::MoveOrder& order) const {
    return !running_.contains(order.id()) && !finished_.contains(order.id());
  }
  size_t count_bulk() const;
  size_t max_moves() const;
  double seconds_in_hand() const;
  double backlog() const;
  void set_priorities(double uplink_seconds);
  bool has_enough_to_do(const std::string& host) const;
  std::optional<int> contention(const proto::MoveOrder& order) const;

  std::vector<proto::MoveOrder> orders_;  // in the plan's order
  double unordered_bytes_ = 0;
  double cap_ = 1;  // bytes a second
  std::map<uint64_t, Move> running_;
  std::map<uint64_t, Time> finished_;  // each is not started again before this time
  size_t limit_ = 0;
  double used_ = 0;                  // of the cap, in the last tick
  std::map<std::string, int> busy_;  // by host: for how many more ticks
};

}  // namespace gangway::rack

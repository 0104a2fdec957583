#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// A leader's account of the moves out of its rack. The coordinator decides when each starts, and
// which of them the uplink favours: see control/scheduler/decide.h. A state machine without I/O.
class RunningMoves {
 public:
  struct Move {
    proto::MoveOrder order;
    proto::MoveProgress progress;
  };

  // The orders and priorities replace the last ones. Running moves are not affected.
  void set_orders(const proto::SyncRack& sync_request);
  // Returns the next order to start, if there is one. It then counts as running.
  const proto::MoveOrder* take_order(Time now);
  // Only a move's own source is believed.
  void note_progress(const proto::MoveProgress& progress, std::string_view source, Time now);
  void finished(uint64_t id, Time now);

  // Returns the priority of a move's cold pages, from 0 to 1.
  double priority(uint64_t id, std::string_view source) const;
  // Of the moves that this leader runs, and of the open ones that their sources still tell of.
  std::vector<proto::MoveProgress> progress(Time now) const;

  const std::map<uint64_t, Move>& running() const { return running_; }
  bool idle() const { return orders_.empty() && running_.empty() && open_.empty(); }

 private:
  // A move that the coordinator has listed. An earlier leader may have started it.
  struct Open {
    proto::OpenMove listed;
    proto::MoveProgress progress;  // only while it is not in `running_`
    std::optional<Time> heard;     // likewise
  };

  std::vector<proto::MoveOrder> orders_;
  std::map<uint64_t, Move> running_;
  std::map<uint64_t, Open> open_;
  std::map<uint64_t, Time> finished_;  // each is not started again before this time
};

}  // namespace gangway::rack

#pragma once

#include <optional>
#include <set>

#include "uneven_hosts.h"

namespace gangway::model {

// A domain's move from its last rounds to its end, with the rests, the turns and the late pauses of
// move/precopy.cc and move/source_move.cc.
class Switchover {
 public:
  struct Shared {
    const UnevenHosts& hosts;
    std::mt19937_64& random;
    std::set<int> in_turn{};  // the hosts at which a pause has the turn
  };
  enum Event { kNone, kCancelled, kAborted, kMoved };

  Switchover(Shared& shared, int source, int destination, int stops_in_vain);

  bool note_starvation();  // at any time of the move; returns whether an end is starved now
  Event step(Time now);    // once the rounds are short

 private:
  bool happens(double chance) { return std::bernoulli_distribution(chance)(shared_.random); }
  double chance_of_late_pause() const;
  bool is_ready(Time now);
  Event end_pause(Time now);

  Shared& shared_;
  const int source_, destination_;
  const bool is_last_stop_;
  int stops_;
  std::optional<Time> began_;
  Time next_;
  int rests_ = 0, quick_rounds_ = 0;
  bool needs_turn_ = false, has_turn_ = false, is_paused_ = false;
};

}  // namespace gangway::model

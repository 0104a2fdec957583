#pragma once

#include <cstddef>

#include "base/units.h"

namespace gangway::move {

// After each round of pre-copy: go again, pause, or slow the guest. A state machine without I/O.
class Convergence {
 public:
  enum class Step {
    kAgain,
    kNearly,  // again; a moment's slowing will do the rest, once a pause is possible
    kPause,
    kGiveUp,
  };

  // The last round costs nothing while it is shorter than the sweep that runs beside it.
  // A move whose first pass was long can afford to wait longer before it slows its guest.
  Convergence(Duration max_pause, Duration sweep, Duration first_pass = {});

  struct Round {
    size_t sent;  // pages
    Duration took;
    size_t left;  // pages that were written meanwhile
    // Over a short time. A long round hides it, as the same pages are written many times.
    double written_per_second;
    Duration left_at_cap = Duration::max();  // if the uplink were all that they waited for
    bool pause_is_possible = true;
  };
  Step after_round(const Round& round);
  // It is not the guest that is being waited for, so it need not be slowed as much meanwhile.
  void ease_slowing();
  // A pause was called off. If its pages were late, and not just its sweeps, fewer go in the next.
  void after_overrun(bool pages_were_late);

  double slowing() const { return slowing_; }  // the share of its time to hold the guest back for
  Duration last_estimate() const { return estimate_; }

 private:
  const Duration max_pause_;
  const Duration sweep_;
  const Duration patience_;
  Duration allowed_;  // for the last round, which takes longer with the sweeps in its way
  Duration estimate_{};
  size_t fewest_left_ = SIZE_MAX;
  int idle_rounds_ = 0;  // since it last got nearer
  Duration idle_time_{};
  Duration waited_for_calm_{};
  double slowing_ = 0;
  bool slowing_is_brief_ = false;  // only for the sake of the last round
};

}  // namespace gangway::move

#pragma once

#include <optional>

#include "base/units.h"

namespace gangway::move {

// Whether now is a good moment to pause a large guest. A state machine without I/O.
//
// Most of such a pause is the sweeps, whose speed depends on what else the two hosts are doing:
// another guest's pause, above all. So both first time a small part of them.
class Rehearsals {
 public:
  Rehearsals(Duration max_pause, uint64_t memory_bytes);

  bool are_needed() const { return needed_; }
  // A rehearsal is work too, so one that fails is followed by a rest.
  bool may_begin(Time now) const { return now >= next_; }
  // How long the pause would have taken. Less is asked the longer the guest has waited.
  void note(Duration pause, Time now);
  // The last rehearsal was too hopeful. The next must do better, and after a rest.
  void after_overrun(Time now);

  bool look_promising() const { return !needed_ || good_ > 0; }
  bool allow_pause() const { return !needed_ || good_ > 1; }  // one good one may be luck

 private:
  const Duration max_pause_;
  const bool needed_;
  std::optional<Time> first_;
  Time next_{};
  Duration rest_after_overrun_ = 1s;
  Duration last_{};
  Duration misleading_ = Duration::max();  // it was followed by an overrun
  int good_ = 0;                           // in a row
};

}  // namespace gangway::move

#pragma once

#include <optional>
#include <random>

#include "base/units.h"

namespace gangway::move {

// Whether now is a good moment to pause a large guest. A state machine without I/O.
//
// Most of such a pause is the sweeps, whose speed depends on what else the two hosts are doing:
// another guest's pause, above all. So both first time a small part of them. That is heavy work
// too, and guests that kept trying would spoil each other's chances. So, as on Ethernet, one that
// fails backs off for a random and growing time.
class Rehearsals {
 public:
  Rehearsals(Duration max_pause, uint64_t memory_bytes, uint64_t seed);

  bool are_needed() const { return needed_; }
  Time next() const { return next_; }  // none may begin before
  Duration waited(Time now) const { return now - first_.value_or(now); }
  // How long the pause would have taken. Less is asked the longer the guest has waited.
  void note(Duration pause, Time now);
  // The last rehearsal was too hopeful. The waiting begins anew.
  void after_overrun(Time now);

  bool look_promising() const { return !needed_ || good_ > 0; }
  bool allow_pause() const { return !needed_ || good_ > 1; }  // a narrow pass may be luck

 private:
  void back_off(Time now);

  const Duration max_pause_;
  const bool needed_;
  std::minstd_rand random_;
  std::optional<Time> first_;
  Time next_{};
  Duration rest_{};
  Duration best_ = Duration::max();
  int good_ = 0;  // in a row
};

}  // namespace gangway::move

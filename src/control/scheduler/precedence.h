#pragma once

#include <map>

#include "control/scheduler/decide.h"

namespace gangway::control {

// Says how the guests of a drain that share an uplink give way to those of a higher rank. To start
// first is not enough: a small guest that started second would arrive first. It is a part of
// decide(). See journal/priorities.md.
class Precedence {
 public:
  using Guest = Situation::Guest;

  explicit Precedence(const Situation& situation);  // which must outlive this object
  void count(const Guest& guest, int sign);         // as in Loads

  // Whether higher ranks can fill one of its uplinks, so that it must not start.
  bool must_wait(const Guest& guest) const;
  // Whether it may start although its uplinks are full, since lower ranks have their places.
  bool may_overtake(const Guest& guest) const;
  // Its priority on the uplinks, if open moves of other ranks share them.
  std::optional<float> priority(const Guest& guest) const;

 private:
  struct Use {
    int moves = 0;      // that are open
    double demand = 0;  // bytes a second
  };
  struct Shares {
    Use higher, same, lower;
  };
  using Uplink = std::tuple<int, int, bool>;  // a drain, a rack, and whether it is entered

  std::vector<Uplink> uplinks_of(const Guest& guest) const;
  Shares shares_of(const Uplink& uplink, int64_t rank) const;
  double cap_of(const Uplink& uplink) const { return situation_.caps[std::get<1>(uplink)]; }

  const Situation& situation_;
  const bool has_ranks_;
  std::map<Uplink, std::map<int64_t, Use>> uses_;
};

}  // namespace gangway::control

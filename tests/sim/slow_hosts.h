#pragma once

#include "sim/world.h"

namespace gangway::sim {

// Makes hosts slow at random while it lives. That is no failure, so it excuses nothing.
//
// Some hosts really are slow, and must find that out. Others only say so, from one instant to the
// next. That is aimed at handovers and commits too, so that mirrors, holders, dedup servers and
// leaders change at every step of a move.
class SlowHosts {
 public:
  SlowHosts();
  ~SlowHosts();
  SlowHosts(const SlowHosts&) = delete;
  SlowHosts& operator=(const SlowHosts&) = delete;
};

}  // namespace gangway::sim

#pragma once

#include <atomic>
#include <thread>

#include "base/units.h"

namespace gangway {

// Holds one of the engine's threads, for two minutes at most.
struct Gate {
  std::atomic<bool> is_reached = false, is_open = false;
  void pass() {
    is_reached = true;
    for (int i = 0; i < 120'000 && !is_open; ++i) std::this_thread::sleep_for(1ms);
  }
};

}  // namespace gangway

#pragma once

#include "guest/vmm.h"
#include "support/plain_memory.h"

namespace gangway::guest {

// A guest with no process, for tests to which only its memory and its writes matter.
class InertVmm : public DirectVmm, public PlainMemory {
 public:
  Memory& memory() override { return *this; }
  void pause() override {}
  void resume() override {}
  void set_throttle(double, Time) override {}
  std::string save_device_state() override { return ""; }
  void load_device_state(std::string_view) override {}
  bool is_alive() override { return true; }
  void destroy() override {}
};

}  // namespace gangway::guest

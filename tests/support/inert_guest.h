#pragma once

#include "guest/guest.h"

namespace gangway::guest {

// A guest with no process, for tests to which only its memory and its writes matter.
class InertGuest : public Guest {
 public:
  void pause() override {}
  void resume() override {}
  void slow_down(double) override {}
  std::string save_device_state() override { return ""; }
  void load_device_state(std::string_view) override {}
  bool is_alive() override { return true; }
  void destroy() override {}
};

}  // namespace gangway::guest

#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>
#include <thread>

#include "base/error.h"
#include "guest/vmm.h"

namespace gangway::guest {

inline std::optional<std::vector<PageRange>> take_dirty(Vmm& guest) {
  return guest.take_dirty({0, static_cast<PageNumber>(guest.memory().size() / kPageSize)});
}

inline bool eventually(const std::function<bool()>& condition, Duration limit = 60s) {
  for (const Time deadline = now() + limit; now() < deadline; std::this_thread::sleep_for(5ms)) {
    if (condition()) return true;
  }
  return false;
}

// Starts copies of one guest under a temporary directory, and ends them afterwards.
class GuestFixture : public testing::Test {
 protected:
  GuestFixture() {
    std::string pattern = "/dev/shm/gangway-test-XXXXXX";
    root_ = ::mkdtemp(pattern.data());
    settings_.host = "h1";
    settings_.emulated_program = Path(GANGWAY_BIN) / "gangway-guest";
    definition_.set_name("g");
  }

  ~GuestFixture() override {
    for (int i = 0; i < copies_; ++i) {
      if (const auto guest = adopt(settings_, definition_, directory(i))) guest->destroy();
    }
    std::filesystem::remove_all(root_);
  }

  Path directory(int copy) const { return root_ / fmt::format("copy-{}", copy); }

  Path next_directory() {
    std::filesystem::create_directory(directory(copies_));
    return directory(copies_++);
  }

  std::unique_ptr<Vmm> start_copy(Start how) {
    return start(settings_, definition_, next_directory(), how);
  }

  // Pauses `source`, and returns a paused instance of it.
  std::unique_ptr<Vmm> copy_of(Vmm& source) {
    auto copy = start_copy(Start::kEmpty);
    source.departure().pause();
    std::ranges::copy(source.memory(), copy->memory().begin());
    copy->arrival().load_device_state(source.departure().save_device_state());
    return copy;
  }

  Path root_;
  Settings settings_;
  proto::GuestDefinition definition_;
  int copies_ = 0;
};

}  // namespace gangway::guest

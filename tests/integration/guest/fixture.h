#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>
#include <thread>

#include "base/error.h"
#include "guest/process/process.h"
#include "guest/vmm.h"

namespace gangway::guest {

inline PageRange all_of(const Memory& memory) {
  return {0, static_cast<PageNumber>(memory.pages())};
}

inline std::vector<PageRange> take_written(Vmm& guest) {
  return guest.memory().take_changes(all_of(guest.memory()), Protect::kEachRange).value().written;
}

inline std::string content_of(const Memory& memory) {
  const Buffer content(memory.pages() * kPageSize);
  memory.read(numbers_in(all_of(memory)), content.span());
  return std::string(as_text(content.span()));
}

inline Buffer read_page(const Memory& memory, PageNumber page) {
  Buffer content(kPageSize);
  memory.read({&page, 1}, content.span());
  return content;
}

inline void flip_a_bit(Memory& memory, PageNumber page) {
  const Buffer content = read_page(memory, page);
  content.span().back() ^= 1;
  memory.write({&page, 1}, content.span());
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
      if (const auto process = Process::find(directory(i) / "process")) process->kill();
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
    copy->memory().write(numbers_in(all_of(source.memory())),
                         as_bytes(content_of(source.memory())));
    copy->arrival().load_device_state(source.departure().save_device_state());
    return copy;
  }

  Path root_;
  Settings settings_;
  proto::GuestDefinition definition_;
  int copies_ = 0;
};

}  // namespace gangway::guest

#pragma once

#include <gmock/gmock.h>

#include "guest/process/process_memory.h"
#include "guest/process/procfs.h"
#include "guest/tracking/memory_verifier.h"
#include "integration/guest/fixture.h"
#include "support/waiting.h"

namespace gangway::guest {

// Runs support/devious_guest.cc, whose memory is half full, on a kernel that can track writes.
class DeviousGuest : public GuestFixture {
 protected:
  static constexpr size_t kBytes = 16 * kMiB;

  ~DeviousGuest() override { std::filesystem::remove(disk_); }

  void SetUp() override {
    if (probe_tracking()) GTEST_SKIP() << *probe_tracking();
  }

  void boot(const char* kind = "small") {
    settings_.emulated_program = DEVIOUS_GUEST;
    definition_.set_memory_bytes(kBytes);
    for (const std::string& argument :
         {std::to_string(kBytes), disk_.string(), std::string(kind)}) {
      definition_.mutable_emulated()->add_arguments(argument);
    }
    guest_ =
        std::make_shared<LocalGuest>(definition_, InstanceId{1}, start_copy(Start::kBoot), false);
  }

  bool tries(const std::string& trick) {
    try {
      guest_->vmm().arrival().load_device_state(trick);
      return true;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("errno"));
      return false;
    }
  }

  void hash_stale_pages() {
    const auto stale = page::members_of(guest_->stale());
    result_of(guest_->rehash(stale, compute(), Priority::kNormal));
  }

  ProcessMemory& memory() const { return static_cast<ProcessMemory&>(guest_->memory()); }
  pid_t pid() const { return memory().process().pid(); }

  // A field of the guest's RAM in smaps.
  std::string smaps(const std::string& field) const {
    const std::string text = procfs::read(pid(), "smaps").value();
    const size_t ram = text.find(fmt::format("{:x}-", memory().blocks()[0].address));
    const size_t at = text.find("\n" + field + ":", ram) + field.size() + 2;
    return text.substr(at, text.find('\n', at) - at);
  }
  uint64_t smaps_bytes(const std::string& field) const { return std::stoull(smaps(field)) * kKiB; }

  const Path disk_ = fmt::format("/var/tmp/gangway-test-disk-{}", random_id());
  std::shared_ptr<LocalGuest> guest_;
};

}  // namespace gangway::guest

#pragma once

#include <mutex>

#include "base/error.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

// Remembers why an instance's moves have failed, if the next would fail for the same reason. Each
// would cost the guest a pause. Any thread may call.
class LearnedObstacles {
 public:
  explicit LearnedObstacles(guest::Process qemu) : qemu_(std::move(qemu)) {}

  // These two return the error for the move that has found it out.
  Error note(std::string reason);
  Error note_saved_while_suspended();
  void note_if_lasting(const Error& error);

  // Each is empty if there is none. The second ends once the guest has run.
  std::string recent();
  std::string while_suspended();

 private:
  const guest::Process qemu_;
  std::mutex mutex_;  // for the rest
  std::string recent_;
  Time stands_until_;
  std::optional<uint64_t> saved_at_turn_;  // as count_processor_turns() was then
};

}  // namespace gangway::libvirt

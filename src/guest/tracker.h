#pragma once

#include <mutex>

#include "guest/guest.h"
#include "guest/process.h"

namespace gangway::guest {

// Asks the kernel which pages a process has written through its mapping of a memory file. The
// process only has to register that mapping for userfaultfd's asynchronous write-protection.
class Tracker {
 public:
  Tracker(const Process& process, const File& memory, uint64_t size)
      : process_(process), memory_(memory), size_(size) {}

  std::optional<std::vector<PageRange>> take_dirty();  // as Guest::take_dirty

 private:
  void attach();

  const Process& process_;
  const File& memory_;
  const uint64_t size_;
  std::mutex mutex_;
  bool attached_ = false;
  File pagemap_;  // closed if the kernel cannot track
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

}  // namespace gangway::guest

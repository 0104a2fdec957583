#pragma once

#include <atomic>
#include <mutex>

#include "guest/process.h"
#include "guest/procfs.h"
#include "guest/vmm.h"

namespace gangway::guest {

// Asks the kernel which pages a process has written through its mapping of a memory file. The
// process only has to register that mapping for userfaultfd's asynchronous write-protection.
class DirtyLog {
 public:
  DirtyLog(const Process& process, const File& memory, uint64_t size)
      : process_(process), memory_(memory), size_(size) {}

  std::optional<std::vector<PageRange>> take_dirty(PageRange within);  // as Vmm::take_dirty
  std::optional<procfs::Mapping> mapping() const;  // the one that is being tracked

 private:
  void attach();

  const Process& process_;
  const File& memory_;
  const uint64_t size_;
  std::mutex attaching_;
  bool attached_ = false;
  std::atomic<bool> tracking_ = false;
  File pagemap_;
  uint64_t begin_ = 0;
};

}  // namespace gangway::guest

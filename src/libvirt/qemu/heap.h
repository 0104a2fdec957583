#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/bytes.h"
#include "base/error.h"
#include "guest/process/process.h"
#include "guest/process/procfs.h"

namespace gangway::libvirt {

// Reads QEMU's own records while it runs. The calls block.
class QemuHeap {
 public:
  static constexpr size_t kPartBytes = kMiB;

  explicit QemuHeap(const guest::Process& qemu)
      : pid_(qemu.pid()),
        memory_(::open(fmt::format("/proc/{}/mem", pid_).c_str(), O_RDONLY | O_CLOEXEC)) {}

  // Calls visit(address, bytes) for each part of the main thread's heap, with `more` of the next.
  void visit_parts(size_t more, const auto& visit) const {
    for (const auto& region :
         guest::procfs::parse_maps(guest::procfs::read(pid_, "maps").value_or(""))) {
      if (region.name != "[heap]") continue;
      for (uint64_t begin = region.begin; begin < region.end; begin += kPartBytes)
        visit(begin, text_at(begin, kPartBytes + more));
    }
  }

  // What is not mapped is left out.
  std::string text_at(uint64_t address, size_t bytes) const {
    std::string text(bytes, 0);
    const ssize_t count =
        ::pread(memory_.descriptor(), text.data(), bytes, static_cast<off_t>(address));
    text.resize(std::max<ssize_t>(count, 0));
    return text;
  }

  template <typename T>
  std::optional<T> value_at(uint64_t address) const {
    const std::string text = text_at(address, sizeof(T));
    if (text.size() != sizeof(T)) return std::nullopt;
    return load<T>(as_bytes(text).data());
  }

 private:
  const pid_t pid_;
  const File memory_;
};

}  // namespace gangway::libvirt

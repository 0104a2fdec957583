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
      : qemu_(qemu),
        memory_(::open(fmt::format("/proc/{}/mem", qemu.pid()).c_str(), O_RDONLY | O_CLOEXEC)) {}

  // Calls visit(address, bytes) for each part of the main thread's heap, with `more` of the next.
  // It passes over parts that were never touched.
  using Visitor = std::function<void(uint64_t, const std::string&)>;
  void visit_parts(size_t more, const Visitor& visit) const;
  // The same for any range, while `visit` returns true.
  void visit_parts_of(uint64_t begin, uint64_t end, size_t more,
                      const std::function<bool(uint64_t, const std::string&)>& visit) const;

  // What is not mapped is left out.
  std::string text_at(uint64_t address, size_t bytes) const {
    std::string text(bytes, 0);
    const ssize_t count =
        ::pread(memory_.descriptor(), text.data(), bytes, static_cast<off_t>(address));
    text.resize(std::max<ssize_t>(count, 0));
    return text;
  }

  // Returns whether it has written all of `text`.
  bool write_at(uint64_t address, std::string_view text) const;

  template <typename T>
  std::optional<T> value_at(uint64_t address) const {
    const std::string text = text_at(address, sizeof(T));
    if (text.size() != sizeof(T)) return std::nullopt;
    return load<T>(as_bytes(text).data());
  }

 private:
  void read_part(uint64_t address, size_t bytes, std::string& into) const;  // as text_at()

  const guest::Process qemu_;
  const File memory_;
};

}  // namespace gangway::libvirt

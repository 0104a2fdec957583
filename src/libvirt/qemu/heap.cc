#include "libvirt/qemu/heap.h"

#include <sys/uio.h>

#include "guest/process/process_memory.h"

namespace gangway::libvirt {

bool QemuHeap::write_at(uint64_t address, std::string_view text) const {
  const iovec here{const_cast<char*>(text.data()), text.size()};
  const iovec there{reinterpret_cast<void*>(address),  // NOLINT(performance-no-int-to-ptr)
                    text.size()};
  return qemu_.is_alive() &&
         ::process_vm_writev(qemu_.pid(), &here, 1, &there, 1, 0) == std::ssize(text);
}

// This call is twice as fast as /proc/PID/mem. It takes a pid, which may pass to another process.
void QemuHeap::read_part(uint64_t address, size_t bytes, std::string& into) const {
  into.resize(bytes);
  const iovec here{into.data(), bytes};
  const iovec there{reinterpret_cast<void*>(address), bytes};  // NOLINT(performance-no-int-to-ptr)
  const ssize_t count = ::process_vm_readv(qemu_.pid(), &here, 1, &there, 1, 0);
  into.resize(count > 0 && qemu_.is_alive() ? count : 0);
}

void QemuHeap::visit_parts(size_t more, const Visitor& visit) const {
  const auto visit_all = [&](uint64_t address, const std::string& part) {
    visit(address, part);
    return true;
  };
  for (const auto& region :
       guest::procfs::parse_maps(guest::procfs::read(qemu_.pid(), "maps").value_or(""))) {
    if (region.name == "[heap]") visit_parts_of(region.begin, region.end, more, visit_all);
  }
}

// A heap may span gigabytes of which little was ever touched. A record can begin with zeros, so a
// part counts as empty only if what it has of the next one is empty too.
void QemuHeap::visit_parts_of(
    uint64_t begin, uint64_t end, size_t more,
    const std::function<bool(uint64_t, const std::string&)>& visit) const {
  constexpr uint64_t kMostAtOnce = 1024 * kGiB;  // so that its pages can be numbered
  std::string part;
  for (; begin < end; begin += kMostAtOnce) {
    const guest::ProcessMemory memory(qemu_, {{begin, std::min(end - begin, kMostAtOnce)}});
    const auto pages = static_cast<PageNumber>(memory.pages());
    for (uint64_t offset = 0; offset < memory.pages() * kPageSize; offset += kPartBytes) {
      const PageNumber used =
          memory.end_of_hole({static_cast<PageNumber>(offset / kPageSize), pages});
      if (used == pages) break;
      const uint64_t first = uint64_t{used} * kPageSize;
      offset =
          std::max(offset, (first - std::min<uint64_t>(first, more)) / kPartBytes * kPartBytes);
      const uint64_t bytes = std::min<uint64_t>(kPartBytes, end - begin - offset);
      read_part(begin + offset, bytes + more, part);
      if (!visit(begin + offset, part)) return;
    }
  }
}

}  // namespace gangway::libvirt

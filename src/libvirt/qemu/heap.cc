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
      if (!visit(begin + offset, text_at(begin + offset, bytes + more))) return;
    }
  }
}

}  // namespace gangway::libvirt

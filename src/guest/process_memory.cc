#include "guest/process_memory.h"

#include <sys/uio.h>

#include <climits>

#include "base/error.h"
#include "guest/procfs.h"

namespace gangway::guest {

std::vector<Block> find_ram_blocks(const Process& process) {
  const auto smaps = procfs::read(process.pid(), "smaps");
  if (!smaps || !process.is_alive()) {
    throw Error(Error::kFailed, "the mappings of process {} cannot be read", process.pid());
  }
  std::vector<Block> blocks;
  for (const procfs::Region& region : procfs::parse_maps(*smaps)) {
    if (!region.writable || !region.has_flag("dc")) continue;
    // QEMU puts a guard page after each block, so mappings that touch are parts of one.
    if (blocks.empty() || blocks.back().address + blocks.back().bytes != region.begin) {
      blocks.push_back({region.begin, 0});
    }
    blocks.back().bytes += region.end - region.begin;
  }
  return blocks;
}

ProcessMemory::ProcessMemory(Process process, std::vector<Block> blocks)
    : process_(std::move(process)), blocks_(std::move(blocks)) {
  for (const Block& block : blocks_) {
    if ((block.address | block.bytes) % kPageSize != 0) {
      throw Error(Error::kInvalid, "a guest's memory must be a whole number of 4 KiB pages");
    }
    pages_ += block.bytes / kPageSize;
  }
  if (pages_ == 0 || pages_ > UINT32_MAX) {
    throw Error(Error::kInvalid, "a guest cannot have {} pages of memory", pages_);
  }
}

uint64_t ProcessMemory::address_of(PageNumber page) const {
  GANGWAY_CHECK(page < pages_);
  uint64_t offset = uint64_t{page} * kPageSize;
  auto block = blocks_.begin();
  for (; offset >= block->bytes; ++block) offset -= block->bytes;
  return block->address + offset;
}

void ProcessMemory::read(std::span<const PageNumber> pages, MutableBytes into) const {
  copy(Direction::kRead, pages, into);
}

void ProcessMemory::write(std::span<const PageNumber> pages, Bytes from) {
  copy(Direction::kWrite, pages, from);
}

// The calls take a pid, which names another process once this one has gone. So a write asks first
// whether the process lives, and every call asks afterwards.
void ProcessMemory::copy(Direction direction, std::span<const PageNumber> pages, Bytes here) const {
  GANGWAY_CHECK(here.size() >= pages.size() * kPageSize);
  const bool writes = direction == Direction::kWrite;
  for (size_t next = 0; next < pages.size();) {
    const size_t first = next;
    std::vector<iovec> there;
    // A call takes at most IOV_MAX ranges.
    for (uint64_t end = 0; next < std::min(pages.size(), first + IOV_MAX); ++next) {
      const uint64_t address = address_of(pages[next]);
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      if (address != end) there.push_back({reinterpret_cast<void*>(address), 0});
      there.back().iov_len += kPageSize;
      end = address + kPageSize;
    }
    const iovec local{const_cast<uint8_t*>(&here[first * kPageSize]), (next - first) * kPageSize};
    const auto call = writes ? ::process_vm_writev : ::process_vm_readv;
    if (writes && !process_.is_alive()) break;
    const ssize_t copied = call(process_.pid(), &local, 1, there.data(), there.size(), 0);
    if (copied == static_cast<ssize_t>(local.iov_len)) continue;
    if (copied >= 0) errno = EFAULT;
    const Error error = system_error(
        fmt::format("{} the memory of process {}", writes ? "writing" : "reading", process_.pid()));
    if (process_.is_alive()) throw Error(error);
    break;
  }
  if (!process_.is_alive()) throw Error(Error::kFailed, "the guest's process has ended");
}

}  // namespace gangway::guest

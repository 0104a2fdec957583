// Finds out how this kernel tracks writes, by trying each way on this process's own memory.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/process/soft_dirty.h"

namespace gangway::guest {
namespace {

// Adds a block's changes since the last call. Returns false if it cannot.
using Scan = std::function<bool(Block, Changes&)>;

// Changes memory in each way that a guest's may change, and sees whether a scan reports it.
Doubt try_tracking(uint8_t* memory, size_t size, const Scan& scan) {
  const Block block{reinterpret_cast<uintptr_t>(memory), size};
  const auto store = [](uint8_t* at) { *static_cast<volatile uint8_t*>(at) = 2; };
  const auto pin = [](uint8_t* at) {
    uint8_t byte = 3;
    const iovec from{&byte, 1}, to{at, 1};
    ::process_vm_writev(::getpid(), &from, 1, &to, 1, 0);
  };
  const auto discard = [](uint8_t* at) { ::madvise(at, kPageSize, MADV_DONTNEED); };
  const auto discard_huge = [](uint8_t* at) { ::madvise(at, kHugePageBytes, MADV_DONTNEED); };
  const std::pair<const char*, void (*)(uint8_t*)> ways[] = {
      {"a write", store},
      {"a write to a pinned page", pin},
      {"a discarded page", discard},
      {"a discarded huge page", discard_huge}};
  for (const int advice : {MADV_HUGEPAGE, MADV_NOHUGEPAGE}) {
    for (const auto& [what, change] : ways) {
      ::madvise(memory, size, MADV_DONTNEED);
      ::madvise(memory, size, advice);
      Changes before, after;
      for (size_t at = 0; at < size; at += kPageSize) memory[at] = 1;
      const bool tracked = scan(block, before);
      change(memory);
      if (!tracked || !scan(block, after)) {
        throw system_error("scanning page tables");
      }
      const auto& found = after.written.empty() ? after.empty : after.written;
      if (found.empty() || found[0].begin != 0) return fmt::format("the kernel misses {}", what);
    }
  }
  return std::nullopt;
}

Doubt probe(Scan scan) {
  void* room = ::mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Doubt found;
  try {
    if (room == MAP_FAILED) throw system_error("mapping memory");
    const size_t skipped = -reinterpret_cast<uintptr_t>(room) % kHugePageBytes;
    found = try_tracking(static_cast<uint8_t*>(room) + skipped, kHugePageBytes, scan);
  } catch (const Error& error) {
    found = fmt::format("the kernel cannot track writes, as Linux 6.7 and later can ({})",
                        error.what());
  }
  scan = nullptr;  // its log must end before the memory does
  ::munmap(room, 2 * kHugePageBytes);
  return found;
}

const Doubt& probe_write_protection() {
  static const Doubt doubt = [] {
    const Pagemap pagemap(::getpid());
    return probe([&, log = std::shared_ptr<DirtyLog>()](Block block, Changes& changes) mutable {
      if (!log) {
        File faults(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
        if (!faults) throw system_error("making a userfaultfd");
        log = std::make_shared<DirtyLog>(std::move(faults), pagemap, std::vector{block});
      }
      return log->take(block, 0, /*shared=*/false, Protect::kEachRange, changes);
    });
  }();
  return doubt;
}

bool scan_soft_dirty_bits(const Pagemap& pagemap, std::optional<SoftDirtyBits>& bits, Block block,
                          Changes& changes) {
  const std::optional<Process> self = Process::open(::getpid());
  if (!self || (bits && !bits->take(block, 0, Protect::kNothing, changes))) return false;
  bits.emplace(*self, pagemap, /*is_trial=*/true);
  return true;
}

}  // namespace

bool SoftDirtyBits::are_used() {
  static const bool are_used = probe_write_protection() && [] {
    const Pagemap pagemap(::getpid());
    std::optional<SoftDirtyBits> bits;
    return !probe(std::bind_front(scan_soft_dirty_bits, std::cref(pagemap), std::ref(bits)));
  }();
  return are_used;
}

const Doubt& probe_tracking() {
  static const Doubt doubt = SoftDirtyBits::are_used() ? Doubt() : probe_write_protection();
  return doubt;
}

}  // namespace gangway::guest

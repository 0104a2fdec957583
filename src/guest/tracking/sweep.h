// Compares a guest's memory with its hashes. It does not rely on dirty tracking. The functions that
// do return the pages whose tags differ from the table's, in order. Loop only.
#pragma once

#include "guest/tracking/used_memory.h"

namespace gangway::guest {

// Room for the copies of one read. On a thread's stack it stays in the core's own cache.
constexpr size_t kPagesInRead = 64;
struct alignas(kPageSize) ReadBuffer : std::array<uint8_t, kPagesInRead * kPageSize> {};

using Checkpoint = std::function<void()>;  // called often, on any thread; it may throw, to stop

// Reads all memory, but for the holes that should be zero.
Task<std::vector<PageNumber>> sweep(const Memory& memory, const page::DigestTable& table,
                                    Priority priority, Checkpoint checkpoint = {});
// The same, for those of its pages that are `among` these. With `chunks`, it reads only there.
struct Part {
  page::PageSet among;
  std::optional<std::vector<PageRange>> chunks;
};
Task<std::vector<PageNumber>> sweep(const Memory& memory, const page::DigestTable& table, Part part,
                                    Priority priority, Checkpoint checkpoint = {});
// Reads these pages.
Task<std::vector<PageNumber>> compare(const Memory& memory, const page::DigestTable& table,
                                      std::vector<PageNumber> pages, Priority priority,
                                      Checkpoint checkpoint = {});

// Copies those of these pages that are resident into consecutive pages of `into`, and zeros for the
// others. Returns where each page was. It costs the guest nothing. Any thread.
std::vector<Residence> read_resident(const Memory& memory, std::span<const PageNumber> pages,
                                     MutableBytes into);

// As find_differing(), but it leaves out the pages that a read would allocate or fetch from swap.
std::vector<PageNumber> find_outdated(const Memory& memory, const page::DigestTable& table,
                                      std::span<const PageNumber> pages);

// What sweep() and compare() do on each thread. Any thread.
std::vector<PageNumber> find_differing(const Memory& memory, const page::DigestTable& table,
                                       std::span<const PageNumber> pages);

}  // namespace gangway::guest

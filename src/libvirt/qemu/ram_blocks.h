#pragma once

#include <functional>

#include "guest/process/process_memory.h"

namespace gangway::libvirt {

// Returns the RAM blocks of a QEMU process that Gangway moves itself (see stream.h): the largest
// first, and those of one size by name. Every instance of a domain thus has them in the same order.
// Their addresses would not do: with two NUMA nodes swapped, every page would pass its check, and
// the guest would be wrong. It blocks, and throws Error.
std::vector<guest::Block> find_large_blocks(const guest::Process& qemu);
// The same, from the result of find_ram_blocks(), which walks all of QEMU's page tables.
std::vector<guest::Block> large_blocks_of(const guest::Process& qemu,
                                          std::vector<guest::Block> blocks);

// The most pages that the other RAM blocks of that result can hold together.
size_t count_small_pages(const std::vector<guest::Block>& blocks);

// Calls search(address, copy) for the parts of its heaps, which overlap by the size of a record. It
// stops once that has returned true, or at the end of that heap, and returns whether it has. `ram`
// is left out. It blocks.
enum class Until { kFound, kEndOfHeap };
bool search_heaps(const guest::Process& qemu, const std::vector<guest::Block>& ram, Until until,
                  const std::function<bool(uint64_t, Bytes)>& search);

}  // namespace gangway::libvirt

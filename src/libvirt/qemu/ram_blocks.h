#pragma once

#include <functional>

#include "guest/process/process_memory.h"

namespace gangway::libvirt {

// Returns the RAM blocks of a QEMU process that Gangway moves itself (see stream.h): the largest
// first, and those of one size by name. Every instance of a domain thus has them in the same order.
// Their addresses would not do: with two NUMA nodes swapped, every page would pass its check, and
// the guest would be wrong. It blocks, and throws Error.
std::vector<guest::Block> find_large_blocks(const guest::Process& qemu);

// The most pages that its other RAM blocks can hold together. It blocks, and throws Error.
size_t count_small_pages(const guest::Process& qemu);

// Calls search(address, copy) for each of its heaps, until that returns true. Returns whether it
// did. `ram` is left out. It blocks.
bool search_heaps(const guest::Process& qemu, const std::vector<guest::Block>& ram,
                  const std::function<bool(uint64_t, Bytes)>& search);

}  // namespace gangway::libvirt

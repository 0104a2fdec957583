// Keeps a daemon's queues within its memory. Loop only.
//
// Each queue may hold a fixed share of the memory that is still free, as each port may in a switch
// with one buffer. So however many queues there are, and whatever else grows, they all shrink
// before the memory runs out.
#pragma once

#include <cstdint>

namespace gangway {

// What this process holds by itself, without files and guests' memory that it maps.
uint64_t private_memory_bytes();
// Has the allocator keep freed memory for some seconds. By default any 8 MiB of freed buffers that
// touch would go back to the kernel at once, only to be faulted in again.
void keep_freed_memory();
// Gives freed memory back to the kernel, so that it is not taken for memory in use.
void release_freed_memory();

void limit_queues_by(uint64_t process_bytes);  // at first there is no limit

// How many bytes a queue may hold just now: `most`, or less while memory is short. Never zero.
uint64_t queue_limit(uint64_t most = UINT64_MAX);

// Whether a table that the daemon could do without may grow. Any thread.
bool has_memory_to_spare();

}  // namespace gangway

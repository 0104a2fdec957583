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

void limit_queues_by(uint64_t process_bytes);  // at first there is no limit

// How many bytes a queue may hold just now: `most`, or less while memory is short. Never zero.
uint64_t queue_limit(uint64_t most = UINT64_MAX);

}  // namespace gangway

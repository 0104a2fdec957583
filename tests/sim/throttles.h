#pragma once

#include <cstdint>

namespace gangway::sim {

// Drains a guest that writes faster than the cap, and cancels the drain once the guest is
// throttled, perhaps beside a fault. The guest then stays for long enough to show a throttle that
// was left behind. Any other workload soon moves such a guest, which ends its throttle.
void cancel_a_throttled_move(uint64_t cap);

}  // namespace gangway::sim

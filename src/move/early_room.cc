#include "move/early_room.h"

#include "base/memory_limit.h"

namespace gangway::move {
namespace {

// Four moves fill 4 Gbps with so many for as long as libvirt takes.
constexpr uint64_t kOwnBytes = 256 * kMiB;
// Each early page is copied once more, so most of a guest's pages should come later.
constexpr uint64_t kOneInOfGuest = 4;
constexpr uint64_t kMaxBytes = 4 * kGiB;  // about what 20 Gbps bring in a second
constexpr double kShareOfBudget = 0.8;    // so that the cache makes no move wait

}  // namespace

EarlyRoom::EarlyRoom(dedup::CacheBudget& budget, uint64_t guest_bytes)
    : budget_(budget),
      most_(std::min(guest_bytes / kOneInOfGuest, kMaxBytes)),
      file_(most_ > kOwnBytes && budget.holder != nullptr ? budget.holder->make_scratch()
                                                          : nullptr) {}

EarlyRoom::~EarlyRoom() {
  if (borrowed_ > 0) budget_.add(-static_cast<int64_t>(borrowed_), 0);
}

bool EarlyRoom::take(uint64_t bytes) {
  if (taken_ >= queue_limit(kOwnBytes)) {
    if (!file_ || taken_ + bytes > most_ ||
        budget_.held_bytes + bytes > static_cast<uint64_t>(kShareOfBudget * budget_.limit())) {
      return false;
    }
    budget_.add(bytes, 0);
    borrowed_ += bytes;
  }
  taken_ += bytes;
  return true;
}

}  // namespace gangway::move

#include "guest/background_hasher.h"

#include <algorithm>

namespace gangway::guest {
namespace {

constexpr int kDelayPerScanCost = 200;  // so scans take half a percent of one core
constexpr Duration kMinDelay = 2s;
constexpr Duration kMaxDelay = 20s;    // which it grows to while nothing costly forces more
constexpr size_t kPagesInTurn = 2048;  // for which a move may have to wait

Task<> hash_cold_pages(LocalGuest& guest) {
  Semaphore::Permit pass = co_await guest.lock();
  if (guest.retired()) co_return;
  PageTracker& tracker = guest.tracker();
  tracker.age_write_counts();
  co_await tracker.scan(Priority::kNormal);
  for (PageNumber next = 0; next < guest.pages() && !guest.retired();) {
    std::vector<PageNumber> cold;
    for (; next < guest.pages() && cold.size() < kPagesInTurn; ++next) {
      if (guest.is_stale(next) && !tracker.is_hot(next)) cold.push_back(next);
    }
    co_await guest.rehash(cold, background(), Priority::kNormal);
    pass.reset();
    pass = co_await guest.lock();
  }
}

}  // namespace

Task<> hash_in_background(std::shared_ptr<LocalGuest> guest) {
  for (Duration delay = kMinDelay; !guest->retired();
       delay = std::min(delay + delay / 4, kMaxDelay)) {
    // The agent deals with a guest that has died.
    if (co_await try_await(hash_cold_pages(*guest)) && !guest->vmm().is_alive()) break;
    co_await guest->wait_until_retired(
        now() + std::max(delay, kDelayPerScanCost * guest->tracker().scan_cost()));
  }
}

}  // namespace gangway::guest

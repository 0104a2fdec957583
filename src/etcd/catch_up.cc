#include "etcd/catch_up.h"

#include <bit>

namespace gangway::etcd {
namespace {

// A second, and the time that bytes may take from here to the uplink.
constexpr Duration kWindow = 1100ms;
constexpr uint64_t kParts = 3;
constexpr uint64_t kLeastPart = 1280 * kKiB;  // etcd's largest append must pass in one piece

}  // namespace

// The room is so large that a catch-up takes a few seconds at most. The member and the daemon each
// get the database, or else replay its changes. Those are larger, but etcd keeps only 25,000.
uint64_t catch_up_room(uint64_t database_bytes) {
  constexpr uint64_t kChangesPerStoredByte = 4;
  constexpr uint64_t kMostForChanges = 16 * kMiB;
  // In steps, so that the cap which a refusal names is mostly still enough a little later.
  const uint64_t step = std::max<uint64_t>(64 * kKiB, std::bit_floor(database_bytes) / 4);
  const uint64_t database = (database_bytes + step - 1) / step * step;
  return std::max(kParts * kLeastPart,
                  2 * database + std::min(kChangesPerStoredByte * database, kMostForChanges));
}

// An eighth is left for headers.
uint64_t room_of_relay(uint64_t database_bytes) {
  return catch_up_room(database_bytes) / kParts * 7 / 8;
}

uint64_t room_of_reader(uint64_t database_bytes) { return room_of_relay(database_bytes) / 2; }

Task<> WindowLimiter::take(uint64_t bytes, uint64_t limit) {
  const Semaphore::Permit permit = co_await turn_.acquire();
  while (!try_take(bytes, limit)) co_await sleep(counted_.front().first - now());
}

bool WindowLimiter::try_take(uint64_t bytes, uint64_t limit) {
  if (!is_idle() && sum_ + bytes > limit) return false;
  counted_.emplace_back(now() + kWindow, bytes);
  sum_ += bytes;
  return true;
}

bool WindowLimiter::is_idle() {
  for (; !counted_.empty() && counted_.front().first <= now(); counted_.pop_front())
    sum_ -= counted_.front().second;
  return counted_.empty();
}

}  // namespace gangway::etcd

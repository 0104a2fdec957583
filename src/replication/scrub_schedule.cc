#include "replication/scrub_schedule.h"

#include <algorithm>

namespace gangway::replication {
namespace {

// A drain writes about 1 GB/s to the same disk, and the slow rate takes under 2% of that. The fast
// rate reads a vault of 45 GB in 6 minutes, once the drain has left the disk idle.
constexpr double kSlowBytesPerSecond = 16e6;
constexpr double kFastBytesPerSecond = 128e6;
// A small read costs the disk and the processor nearly as much as one of this size.
constexpr uint64_t kMinChargedBytes = 32 * kKiB;
// Young images are the most likely to be needed: their guests' old racks are being switched off.
constexpr Duration kYoung = 10min;
constexpr Duration kDelayWhenOld = 6h;

}  // namespace

void ScrubSchedule::update(Time now, bool draining, bool gained_image) {
  if (draining_ || draining || gained_image) young_until_ = now + kYoung;
  if (gained_image) newest_ = Newest::kWaiting;
  draining_ = draining;
}

bool ScrubSchedule::is_due(Time now) const {
  return draining_ || newest_ == Newest::kWaiting || now < young_until_ ||
         now >= next_routine_pass_;
}

void ScrubSchedule::begin_pass() {
  if (newest_ == Newest::kWaiting) newest_ = Newest::kInThisPass;
}

void ScrubSchedule::end_pass(Time now) {
  if (newest_ == Newest::kInThisPass) newest_ = Newest::kScrubbed;
  next_routine_pass_ = now + kDelayWhenOld;
}

Duration ScrubSchedule::delay_after_reading(uint64_t bytes) const {
  const bool fast = !draining_ && newest_ != Newest::kScrubbed;
  return from_seconds(std::max(bytes, kMinChargedBytes) /
                      (fast ? kFastBytesPerSecond : kSlowBytesPerSecond));
}

}  // namespace gangway::replication

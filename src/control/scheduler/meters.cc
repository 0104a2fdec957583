#include "control/scheduler/meters.h"

#include <algorithm>
#include <cmath>

#include "base/core_wait.h"

namespace gangway::control {
namespace {

constexpr double kAveragedSeconds = 1.5;
constexpr double kLeastSeconds = 0.4;  // of faded time: two reports

constexpr Duration kStillBusy = 1s;  // a busy host has idle moments
// A starved host seems calm while its moves rest.
constexpr Duration kStillStarved = 5s;
constexpr Duration kAfterLongPause = 10s;
// A share of the limit. The worst pauses are nearly twice as long as the median.
constexpr double kLongPause = 0.65;

}  // namespace

// A host may say anything, so what runs backwards counts as nothing.
void PaceMeter::note(const proto::MoveProgress& progress, Time reported) {
  if (progress.awaits_destination() || (!noted_ && progress.share_left() == 1)) return;
  const double bytes = progress.wire_bytes() - std::exchange(bytes_, progress.wire_bytes());
  const double share = std::exchange(share_left_, progress.share_left()) - progress.share_left();
  const double waited =
      progress.uplink_wait_seconds() - std::exchange(waited_, progress.uplink_wait_seconds());
  const std::optional<Time> before = std::exchange(noted_, reported);
  if (!before) return;
  const double seconds = to_seconds(reported - *before);
  const double fade = std::exp(-seconds / kAveragedSeconds);
  seconds_ = seconds_ * fade + seconds;
  sums_.bytes_per_second = sums_.bytes_per_second * fade + std::max(0.0, bytes);
  sums_.share_per_second = sums_.share_per_second * fade + std::max(0.0, share);
  sums_.waiting = sums_.waiting * fade + std::max(0.0, waited);
}

std::optional<Pace> PaceMeter::pace() const {
  if (seconds_ < kLeastSeconds) return {};
  return Pace{.bytes_per_second = sums_.bytes_per_second / seconds_,
              .share_per_second = sums_.share_per_second / seconds_,
              .waiting = std::min(1.0, sums_.waiting / seconds_)};
}

void StrainMeter::note_core_wait(const std::string& name, Duration wait, Duration max_pause,
                                 Time now) {
  if (wait == 0s) return;
  Host& host = hosts_[name];
  host.busy_at = now;
  if (starvation(wait, max_pause) >= 1)
    host.starved_until = std::max(host.starved_until, now + kStillStarved);
}

// A pause that is long while cores are free is its guest's own doing.
void StrainMeter::note_pause(const std::string& name, double share, Time now) {
  const auto host = hosts_.find(name);
  if (host == hosts_.end() || now >= host->second.busy_at + kAfterLongPause) return;
  if (share >= kLongPause) host->second.crowded_until = now + kAfterLongPause;
  if (share >= 1) host->second.starved_until = now + kAfterLongPause;
}

Strain StrainMeter::of(const std::string& name, Time now) const {
  const auto host = hosts_.find(name);
  if (host == hosts_.end()) return Strain::kNone;
  if (now < host->second.starved_until) return Strain::kStarved;
  if (now < host->second.crowded_until) return Strain::kCrowded;
  return now < host->second.busy_at + kStillBusy ? Strain::kBusy : Strain::kNone;
}

}  // namespace gangway::control

#include "control/overload.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core_wait.h"

namespace gangway::control {
namespace {

// The ends of moves for each core: at first, and at most. A move sleeps for much of its time.
constexpr double kFirstPerCore = 2;
constexpr double kMostPerCore = 3;
// A little more than a leader starts. A host that hangs must not use up a common limit.
constexpr double kMostOfHost = 10;
// Below this the guests are the likelier cause of long pauses, and fewer moves only cost time.
// A common limit never goes lower, or one host's trouble would hold up all the others.
constexpr double kHarmlessPerCore = 1;

// Shares of a pause's limit. The worst pauses are nearly twice as long as the median, which is
// kept between these.
constexpr double kShortPause = 0.4;
constexpr double kLongPause = 0.65;
constexpr double kGrowth = 0.1;            // once all moves have been replaced
constexpr double kGrowthWhileIdle = 0.25;  // after an interval in which cores were idle
constexpr double kDeepestCut = 0.5;
constexpr Duration kInterval = 1s;
constexpr Duration kRestAfterLatePause = 10s;
// A starved host has one move, and then one more after each such time in which it was not.
constexpr Duration kCalmForEachMove = 2s;

}  // namespace

void Overload::Limit::cut(double factor, double least_per_core, Time now) {
  const double lower =
      std::max({least, least_per_core * cores, factor * std::min<double>(allowed, used + 1)});
  if (lower >= allowed) return;
  spdlog::info("{} is overloaded, so its limit on moves falls to {:.1f}", name, lower);
  allowed = lower;
  cut_at = changed_at = now;
}

std::vector<Overload::Limit*> Overload::limits_of(Ends ends) {
  std::vector<Limit*> found;
  for (const proto::HostRecord* host : ends) {
    if (host == nullptr || host->cores() == 0) continue;
    for (const std::string& name : {host->name(), std::string()}) {
      Limit& limit = *found.emplace_back(&limits_[{host->processors(), name}]);
      if (limit.cores != 0) continue;
      limit.name = name.empty() ? "the machine of " + host->name() : name;
      limit.cores = host->cores();
      if (name.empty()) limit.least = kHarmlessPerCore * limit.cores;
      limit.most = kMostPerCore * limit.cores;
      if (!name.empty()) limit.most = std::min(limit.most, kMostOfHost);
      limit.allowed = limit.first = std::min(kFirstPerCore * limit.cores, limit.most);
    }
  }
  return found;
}

bool Overload::Limit::has_room(bool is_alone, Time now) const {
  if (used == 0) return true;
  if (starved_at && now < *starved_at + used * kCalmForEachMove) return false;
  return !is_alone && alone == 0 && used + 1 <= allowed;
}

bool Overload::has_room(Ends ends, bool alone, Time now) {
  return std::ranges::all_of(limits_of(ends),
                             [&](const Limit* limit) { return limit->has_room(alone, now); });
}

// A common limit is left out, since the move may count against it already.
bool Overload::has_room_for_redirect(const proto::HostRecord& to, Time now) {
  const auto own = limits_.find({to.processors(), to.name()});
  return own == limits_.end() || own->second.has_room(false, now);
}

Overload::Slot Overload::take(Ends ends, bool alone) {
  const auto add = [limits = limits_of(ends), alone](int sign) {
    for (Limit* limit : limits) {
      limit->used += sign;
      if (alone) limit->alone += sign;
    }
  };
  add(+1);
  return {this, [add](void*) { add(-1); }};
}

// A pause that is long while cores are free is its guest's own doing.
void Overload::note_pause(Ends ends, double share, Time ordered, Time now) {
  for (Limit* limit : limits_of(ends)) {
    if (ordered <= limit->cut_at) continue;  // it says nothing of the present limit
    const bool is_short = now < limit->short_until;
    if (share >= 1) limit->grows_from = now + kRestAfterLatePause;
    if (share >= 1 || (share > kLongPause && is_short)) {
      limit->cut(std::max(kDeepestCut, (kShortPause + kLongPause) / 2 / share),
                 share >= 1 && is_short ? 0 : kHarmlessPerCore, now);
    } else if (share < kShortPause && now >= limit->grows_from) {
      limit->allowed = std::min(limit->allowed + kGrowth, limit->most);
    }
  }
}

// Large moves have too few pauses to go by.
void Overload::note_core_wait(const proto::HostRecord& host, Duration wait, Duration max_pause,
                              Time now) {
  const std::vector<Limit*> limits = limits_of({&host});
  if (!limits.empty() && starvation(wait, max_pause) >= 1) limits.front()->starved_at = now;
  for (Limit* limit : limits) {
    if (wait > 0s) limit->short_until = now + kInterval;
    if (now < limit->changed_at + kInterval) continue;
    if (starvation(wait, max_pause) >= 1) {
      limit->cut(kDeepestCut, kHarmlessPerCore / starvation(wait, max_pause), now);
    } else if (now >= std::max(limit->short_until, limit->grows_from) &&
               (limit->allowed < limit->first || limit->used + 2 > limit->allowed)) {
      limit->allowed =
          std::min(limit->most, limit->allowed + std::max(1.0, kGrowthWhileIdle * limit->allowed));
      limit->changed_at = now;
    }
  }
}

}  // namespace gangway::control

#include "rack/grant_stock.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace gangway::rack {
namespace {

constexpr Duration kShortestReach = 40ms;  // some frames, so that few asks are needed
constexpr Duration kLongestReach = GrantStock::kLifetime * 2 / 3;
constexpr uint64_t kSentPerStocked = 8;
constexpr int kAnswersAveraged = 4;

}  // namespace

void GrantStock::add(size_t bytes, Time now) {
  grants_.emplace_back(now + kLifetime, bytes);
  bytes_ += bytes;
}

size_t GrantStock::take(size_t wanted) {
  const size_t taken = std::min(wanted, bytes_);
  bytes_ -= taken;
  for (size_t left = taken; left > 0;) {
    size_t& oldest = grants_.front().second;
    const size_t part = std::min(left, oldest);
    left -= part;
    oldest -= part;
    if (oldest == 0) grants_.pop_front();
  }
  return taken;
}

size_t GrantStock::drop_expired(Time now) {
  size_t expired = 0;
  for (const auto& [until, bytes] : grants_) expired += until <= now ? bytes : 0;
  return take(expired);
}

Duration GrantStock::reach() const {
  return std::clamp(2 * answer_time_, kShortestReach, kLongestReach);
}

double GrantStock::sent_lately(Time now) const {
  return sent_lately_ * std::exp(-to_seconds(now - sent_at_) / to_seconds(reach()));
}

void GrantStock::note_sent(size_t bytes, Time now) {
  sent_lately_ = sent_lately(now) + bytes;
  sent_at_ = now;
  sent_ += bytes;
}

void GrantStock::note_answer(Duration took, Duration queued) {
  answer_time_ += (std::min(took, kLifetime) - answer_time_) / kAnswersAveraged;
  travel_time_ +=
      (std::clamp(took - queued, Duration(), kLifetime) - travel_time_) / kAnswersAveraged;
}

size_t GrantStock::target(Time now) const {
  return std::min<size_t>(sent_lately(now), sent_ / kSentPerStocked);
}

size_t GrantStock::used_in_travel(Time now) const {
  return target(now) * std::min(to_seconds(2 * travel_time_) / to_seconds(reach()), 1.0);
}

}  // namespace gangway::rack

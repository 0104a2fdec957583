#include "switchover.h"

#include <utility>

#include "base/core_wait.h"
#include "domain_figures.h"

namespace gangway::model {
namespace {

constexpr Duration kPause = 200ms;
constexpr double kLastRoundsSeconds = 0.35, kRoundSeconds = 0.06;  // between sound hosts
constexpr Duration kRest = 300ms, kBackOff = 500ms, kWaitForQuickRounds = 1min;
constexpr int kMaxRests = 12, kQuickRounds = 3, kCancellations = kMaxStopsInVain - 1;

}  // namespace

Switchover::Switchover(Shared& shared, int source, int destination, int stops_in_vain)
    : shared_(shared),
      source_(source),
      destination_(destination),
      is_last_stop_(stops_in_vain >= kCancellations),
      stops_(stops_in_vain) {}

bool Switchover::note_starvation() {
  const Duration wait =
      std::max(shared_.hosts.core_wait(source_), shared_.hosts.core_wait(destination_));
  const bool is_starved = starvation(wait, kMaxPause) >= 1;
  needs_turn_ |= is_starved;
  return is_starved;
}

double Switchover::chance_of_late_pause() const {
  return std::min(1.0, shared_.hosts.chance_of_late_pause(source_, destination_));
}

Switchover::Event Switchover::step(Time now) {
  const double speed = shared_.hosts.speed_between(source_, destination_);
  if (!began_) next_ = began_.emplace(now) + from_seconds(kLastRoundsSeconds / speed);
  if (now < next_) return kNone;
  if (is_paused_) return end_pause(now);
  next_ = now + from_seconds(kRoundSeconds / speed);
  is_paused_ = is_ready(now);
  if (is_paused_) next_ = now + kPause;
  return kNone;
}

bool Switchover::is_ready(Time now) {
  quick_rounds_ = happens(chance_of_late_pause()) ? 0 : quick_rounds_ + 1;
  if (is_last_stop_ && quick_rounds_ < kQuickRounds && now < *began_ + kWaitForQuickRounds)
    return false;
  if (note_starvation() && ++rests_ <= kMaxRests) {
    next_ += kRest * static_cast<int>(1 + shared_.random() % 3);
    return false;
  }
  if (!needs_turn_) return true;
  has_turn_ = !shared_.in_turn.contains(source_) && !shared_.in_turn.contains(destination_);
  if (has_turn_) shared_.in_turn.insert({source_, destination_});
  return has_turn_;
}

// Quick rounds foretell a pause that fits, but are no proof.
Switchover::Event Switchover::end_pause(Time now) {
  is_paused_ = false;
  if (std::exchange(has_turn_, false)) {
    for (const int host : {source_, destination_}) shared_.in_turn.erase(host);
  }
  if (!happens(chance_of_late_pause() / (is_last_stop_ ? 2 : 1))) return kMoved;
  needs_turn_ = true;
  rests_ = 0;
  next_ = now + kBackOff;
  return ++stops_ < kCancellations ? kCancelled : kAborted;
}

}  // namespace gangway::model

#include "rack/health/verdict.h"

#include <algorithm>

namespace gangway::rack {
namespace {

constexpr Duration kLongestInterval = 8s;
constexpr Duration kLongestRecheckInterval = 64s;

}  // namespace

bool Verdict::wants_probe(Resource resource, bool work_waits, Time now) const {
  const State& state = states_.at(resource);
  if (slowness_ != proto::NOT_SLOW) return resource == slowness_ && now >= state.next_probe;
  const auto in_doubt = [&](Resource each) { return states_.at(each).in_doubt; };
  if (doubts_cores()) return resource == proto::SLOW_CORES;
  if (resource == proto::SLOW_CORES && std::ranges::any_of(kResources, in_doubt)) return true;
  return state.in_doubt || (work_waits && now >= state.next_probe);
}

void Verdict::note_probe(Resource resource, double own_speed, double neighbours_speed, Time now) {
  State& state = states_.at(resource);
  const bool was_slow = slowness_ == resource;
  const bool seems_slow = own_speed < neighbours_speed * (was_slow ? kRecoveredAbove : kSlowBelow);
  if (seems_slow != was_slow && !std::exchange(state.in_doubt, true)) return;  // probe it again

  state.in_doubt = false;
  if (seems_slow) {
    // Each relapse makes the next recovery later, so that a host cannot flap.
    if (!was_slow) recheck_interval_ = std::min(2 * recheck_interval_, kLongestRecheckInterval);
    for (auto& [each, other] : states_) other = {};
    slowness_ = resource;
    state.next_probe = now + recheck_interval_;
    return;
  }
  // In a rack that is busy as a whole, work always waits. Its probes become rare.
  const bool in_a_row = now < state.next_probe + state.interval;
  state.interval = in_a_row ? std::min(2 * state.interval, kLongestInterval) : kShortestInterval;
  state.next_probe = now + state.interval;
  if (was_slow) slowness_ = proto::NOT_SLOW;
}

}  // namespace gangway::rack

#include "control/scheduler/precedence.h"

#include <algorithm>

namespace gangway::control {
namespace {

using Phase = Situation::Phase;

// What a move is taken to need while it shows no pace, in bytes a second.
constexpr double kUsualSpeed = 500e6;
// A guest that has not begun to send by then waits for something else than the uplink, such as its
// group's limit or a hook. Lower ranks then wait for it no longer.
constexpr double kPatienceSeconds = 10;
// A move's pace counts only after this long, since its start may stall for a moment.
constexpr double kSettlingSeconds = 5;
constexpr double kWaitingAtTheCap = 0.5;  // a share of a move's time

double demand_of(const Situation::Guest& guest, double cap) {
  if (guest.phase == Phase::kConverging) return kUsualSpeed;
  if (guest.phase == Phase::kSending && guest.pace) {
    if (guest.pace->waiting >= kWaitingAtTheCap) return cap;
    return std::max(guest.pace->bytes_per_second / (1 - guest.pace->waiting),
                    guest.seconds_open < kSettlingSeconds ? kUsualSpeed : 0);
  }
  if (guest.keeps_failing) return 0;  // or each of its attempts would renew the others' wait
  const double seconds =
      guest.phase == Phase::kWaiting ? guest.seconds_waiting : guest.seconds_open;
  return seconds < kPatienceSeconds ? kUsualSpeed : 0;
}

}  // namespace

Precedence::Precedence(const Situation& situation)
    : situation_(situation),
      has_ranks_(std::ranges::any_of(situation.guests, [](auto& each) { return each.rank != 0; })) {
  for (const Guest& guest : situation.guests) count(guest, +1);
}

std::vector<Precedence::Uplink> Precedence::uplinks_of(const Guest& guest) const {
  const int from = situation_.hosts[guest.source].rack,
            to = situation_.hosts[guest.destination].rack;
  if (!has_ranks_ || from == to) return {};
  return {{guest.drain, from, false}, {guest.drain, to, true}};
}

void Precedence::count(const Guest& guest, int sign) {
  if (guest.phase == Phase::kEnding || guest.phase == Phase::kSilent) return;
  for (const Uplink& uplink : uplinks_of(guest)) {
    Use& use = uses_[uplink][guest.rank];
    use.moves += sign * (guest.phase != Phase::kWaiting);
    use.demand += sign * demand_of(guest, cap_of(uplink));
  }
}

Precedence::Shares Precedence::shares_of(const Uplink& uplink, int64_t rank) const {
  Shares shares;
  for (const auto& [other, use] : uses_.at(uplink)) {
    Use& sum = other > rank ? shares.higher : other == rank ? shares.same : shares.lower;
    sum.moves += use.moves;
    sum.demand += use.demand;
  }
  return shares;
}

bool Precedence::must_wait(const Guest& guest) const {
  return std::ranges::any_of(uplinks_of(guest), [&](const Uplink& uplink) {
    return shares_of(uplink, guest.rank).higher.demand >= cap_of(uplink);
  });
}

bool Precedence::may_overtake(const Guest& guest) const {
  bool is_behind_lower = false;
  for (const Uplink& uplink : uplinks_of(guest)) {
    const Shares shares = shares_of(uplink, guest.rank);
    if (shares.higher.moves + shares.same.moves >= moves_for_cap(cap_of(uplink))) return false;
    is_behind_lower |= shares.lower.moves > 0;
  }
  return is_behind_lower;
}

std::optional<float> Precedence::priority(const Guest& guest) const {
  std::optional<float> priority;
  for (const Uplink& uplink : uplinks_of(guest)) {
    const Shares shares = shares_of(uplink, guest.rank);
    if (shares.higher.moves > 0) return 0;
    if (shares.lower.moves > 0) priority = 1;
  }
  return priority;
}

}  // namespace gangway::control

#include "rack/ask_queue.h"

#include <algorithm>
#include <cmath>

namespace gangway::rack {
namespace {

using proto::AskGrant;

constexpr Duration kFadesIn = 1s;
// What a rack may hold, for each byte that is not held and may be. So one rack holds at most a half
// of those, or two thirds for its paused guests, and many racks still leave some.
constexpr double kHeldPerFree = 1;
constexpr double kHeldPerFreeInPause = 2;
// These two are in seconds of the uplink. The first is the default limit of a pause.
constexpr double kPausesGoFirstFor = 0.3;
constexpr double kUnevenFor = 0.1;
constexpr double kMostUneven = 3;
// A recovery's bytes for each byte of the moves. One that races its guest's writes needs more than
// a trickle, or that guest would be throttled and then refused.
constexpr double kRecoveredPerBulk = 7;
constexpr double kRecoveredPerCatchingUp = 1;

}  // namespace

// The first ask of one urgency and one rack.
struct AskQueue::Head {
  Time turn;
  const Ask* ask;
  double used;  // by its rack, lately
  double used_in_pauses;
};

void AskQueue::add(Ask ask, Time turn) {
  if (!AskGrant::Urgency_IsValid(ask.urgency)) ask.urgency = AskGrant::BULK;
  waiting_bytes_ += ask.bytes;
  auto& waiting = racks_[ask.rack].waiting[ask.urgency];
  waiting.emplace(turn - recovering_, std::move(ask));
}

// In the order of their turns.
std::vector<AskQueue::Head> AskQueue::heads_that_may_hold_more(double rate) const {
  std::vector<Head> heads;
  const double free = kMostHeld * rate - held_;
  if (held_ > 0 && free <= 0) return heads;
  for (const auto& [name, rack] : racks_) {
    for (const auto& waiting : rack.waiting) {
      if (waiting.empty()) continue;
      const auto& [turn, ask] = *waiting.begin();
      const double per_free = ask.urgency == AskGrant::PAUSED ? kHeldPerFreeInPause : kHeldPerFree;
      if (!name.empty() && rack.held > 0 && rack.held >= per_free * free) continue;
      const double taken = rack.held + rack.charged;
      heads.push_back({turn, &ask, taken + rack.granted, taken + rack.granted_in_pauses});
    }
  }
  std::ranges::sort(heads, {}, [](const Head& head) { return std::pair(head.turn, head.ask->id); });
  return heads;
}

const AskQueue::Ask* AskQueue::next(double rate) const {
  std::vector<Head> heads = heads_that_may_hold_more(rate);
  if (heads.empty()) return nullptr;

  const auto paused = std::ranges::find_if(heads, [&](const Head& head) {
    return head.ask->urgency == AskGrant::PAUSED && head.used_in_pauses < kPausesGoFirstFor * rate;
  });
  if (paused != heads.end()) {
    std::erase_if(heads, [ask = paused->ask](auto& head) { return head.ask->rack != ask->rack; });
  }

  const double least = std::ranges::min(heads, {}, &Head::used).used;
  const double most = std::max(kMostUneven * least, kUnevenFor * rate);
  std::erase_if(heads, [&](const Head& head) { return head.used > most; });

  const auto first_of = [&](Urgency urgency) {
    const auto head = std::ranges::find(heads, urgency, [](auto& one) { return one.ask->urgency; });
    return head == heads.end() ? nullptr : head->ask;
  };
  const Ask* recovery = first_of(AskGrant::RECOVERY);
  const double recovered_per_other =
      first_of(AskGrant::CATCHING_UP) != nullptr ? kRecoveredPerCatchingUp : kRecoveredPerBulk;
  if (recovery != nullptr && first_of(AskGrant::PAUSED) == nullptr &&
      granted_to_recoveries_ <= recovered_per_other * granted_to_others_) {
    return recovery;
  }
  std::erase_if(heads, [](const Head& head) { return head.ask->urgency == AskGrant::RECOVERY; });
  return heads.empty() ? recovery : heads.front().ask;
}

void AskQueue::take(const Ask& ask, uint64_t granted, double rate) {
  Rack& rack = racks_.at(ask.rack);
  note_hold(ask.rack, granted);
  rack.granted += granted;
  if (ask.urgency == AskGrant::PAUSED) rack.granted_in_pauses += granted;
  if (ask.urgency == AskGrant::RECOVERY) {
    granted_to_recoveries_ += granted;
    recovering_ += from_seconds(granted / std::max(rate, 1.0));
  } else {
    granted_to_others_ += granted;
  }
  waiting_bytes_ -= ask.bytes;
  auto& waiting = rack.waiting[ask.urgency];
  waiting.erase(waiting.begin());
}

uint64_t AskQueue::held_by_other_racks() const {
  const auto own = racks_.find("");
  return held_ - (own == racks_.end() ? 0 : own->second.held);
}

void AskQueue::note_hold(const std::string& rack, uint64_t bytes) {
  racks_[rack].held += bytes;
  held_ += bytes;
}

void AskQueue::note_release(const std::string& rack, uint64_t bytes) {
  uint64_t& held = racks_[rack].held;
  bytes = std::min(bytes, held);
  held -= bytes;
  held_ -= bytes;
}

// What this rack is charged for is mostly the acknowledgements of its other direction.
void AskQueue::note_charge(const std::string& rack, uint64_t bytes) {
  if (!rack.empty()) racks_[rack].charged += bytes;
}

void AskQueue::advance(Duration elapsed) {
  const double kept = std::exp(-std::max(to_seconds(elapsed), 0.0) / to_seconds(kFadesIn));
  granted_to_recoveries_ *= kept;
  granted_to_others_ *= kept;
  for (auto& [name, rack] : racks_) {
    for (double* bytes : {&rack.charged, &rack.granted, &rack.granted_in_pauses}) *bytes *= kept;
  }
  std::erase_if(racks_, [](const auto& entry) {
    const Rack& rack = entry.second;
    return rack.held == 0 && rack.charged + rack.granted < 1 &&
           std::ranges::all_of(rack.waiting, [](const auto& asks) { return asks.empty(); });
  });
}

}  // namespace gangway::rack

#include "rack/budget.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "ledger/rules/reserve.h"

namespace gangway::rack {
namespace {

constexpr Duration kWindow = 1s;
// A grant's own messages put about 320 bytes on the core, so one below this size may be twice as
// long. At 25 Mbps they took 3.5% of all bytes otherwise (journal/budget.md).
constexpr double kSmallGrant = 32 * kKiB;
constexpr Duration kBurst = 12ms;
constexpr Duration kIdleAveragedOver = 50ms;
constexpr uint64_t kGrantOnThinCaps = 8 * kKiB;
// The head start of the highest priority among bulk senders. It is less than the urgent get. All
// head starts grow with the queue, or they would count for little in a long one.
constexpr Duration kMaxBulkHeadStart = 100ms;
constexpr double kHeadStartPerQueueLength = 3;

// For what nobody asks leave for, even in the smallest rack. It leaves room for one grant a second.
double least_reserve(double cap) {
  return std::max(0.003 * cap, std::min({cap / 3, 128e3, cap - kGrantOnThinCaps}));
}

// On a full uplink all grants stop once in each second, for as long as a byte takes from its grant
// to its delivery. That was 60 ms at 25 Gbps. So the last bytes of the second are for paused
// guests. Under a thin cap they would be too few for any pause.
double kept_for_pauses(double rate) {
  const double bytes = 0.001 * rate;
  return bytes >= kSmallGrant ? bytes : 0;
}

// Urgent senders go first, but their head start is limited, because a neighbour may be waiting for
// a bulk sender's pages.
Duration head_start(proto::AskGrant::Urgency urgency) {
  switch (urgency) {
    case proto::AskGrant::PAUSED:
      return 400ms;
    case proto::AskGrant::CATCHING_UP:
      return 150ms;
    default:
      return 0ms;
  }
}

}  // namespace

void Budget::set_cap(uint64_t bits_per_second, uint64_t reserve) {
  const double cap = bits_per_second / 8.0;
  // A rack may have outgrown its cap. No drain starts there, but its hosts still need the ledger.
  full_rate_ =
      cap - std::max(least_reserve(cap), std::min<double>(reserve, cap - ledger::kLeastGranted));
  update_rate();
  // At a much lower rate, one grant at the old would take many seconds to make up for.
  tokens_ = std::max(tokens_, -rate_ * to_seconds(kWindow));
}

void Budget::set_room(uint64_t bytes) {
  room_ = bytes;
  update_rate();
}

void Budget::update_rate() {
  rate_ = full_rate_ - std::min<double>(room_, AskQueue::kMostHeld * full_rate_);
}

uint64_t Budget::largest_grant_at(double bytes_per_second) {
  const double usual = bytes_per_second * to_seconds(kGrantLength);
  return std::max<uint64_t>(std::clamp(kSmallGrant, usual, 2 * usual), kGrantOnThinCaps);
}

// An eighth is free even while another rack holds all that it may.
uint64_t Budget::largest_call() const { return std::max<uint64_t>(rate_ / 8, kGrantOnThinCaps); }

Budget::AskId Budget::ask(uint64_t bytes, proto::AskGrant::Urgency urgency, Time now,
                          double priority, const std::string& rack) {
  priority = priority >= 0 ? std::min(priority, 1.0) : 0;  // it may have come from another rack
  const double queue = kHeadStartPerQueueLength * queue_.waiting_bytes() / std::max(rate_, 1.0);
  const double bulk = to_seconds(kMaxBulkHeadStart);
  const double extra = std::clamp(queue - bulk, 0.0, to_seconds(kWindow));
  const Duration ahead = urgency == proto::AskGrant::BULK
                             ? from_seconds(priority * (bulk + extra))
                             : head_start(urgency) + from_seconds(extra);
  queue_.add({++last_id_, std::min(bytes, largest_grant()), urgency, rack}, now - ahead);
  return last_id_;
}

double Budget::idle_share(Time now) {
  advance(now);
  return idle_share_;
}

std::vector<Budget::Grant> Budget::grant(Time now) {
  advance(now);
  std::vector<Grant> grants;
  while (const AskQueue::Ask* ask = tokens_ >= 0 ? queue_.next(rate_) : nullptr) {
    const Grant next{ask->id, std::min(ask->bytes, largest_grant())};
    const bool is_paused = ask->urgency == proto::AskGrant::PAUSED;
    const double most = rate_ * to_seconds(kWindow) - (is_paused ? 0 : kept_for_pauses(rate_));
    if (spent_bytes_ + outstanding_ + next.bytes > most) break;
    queue_.take(*ask, next.bytes, rate_);
    tokens_ -= next.bytes;
    outstanding_ += next.bytes;
    const uint64_t counted = std::min(refunded_, next.bytes);
    refunded_ -= counted;
    total_ += next.bytes - counted;
    grants.push_back(next);
  }
  return grants;
}

Time Budget::next_chance(Time now) const {
  if (rate_ == 0 || queue_.next(rate_) == nullptr) return Time::max();
  if (tokens_ < 0) return std::max(now, refilled_ + from_seconds(-tokens_ / refill_rate()) + 1us);
  return spent_.empty() ? Time::max() : spent_.begin()->first;
}

void Budget::release(uint64_t bytes, Time delivered, const std::string& rack) {
  bytes = std::min(bytes, outstanding_);
  write_off(bytes, rack);
  spend(bytes, delivered);
}

void Budget::refund(uint64_t bytes, const std::string& rack) {
  bytes = std::min(bytes, outstanding_);
  write_off(bytes, rack);
  tokens_ += bytes;
  refunded_ += bytes;
}

void Budget::write_off(uint64_t bytes, const std::string& rack) {
  bytes = std::min(bytes, outstanding_);
  queue_.note_release(rack, bytes);
  outstanding_ -= bytes;
}

void Budget::adopt(uint64_t bytes, const std::string& rack) {
  queue_.note_hold(rack, bytes);
  outstanding_ += bytes;
}

void Budget::charge(uint64_t bytes, Time now, const std::string& rack) {
  advance(now);
  queue_.note_charge(rack, bytes);
  tokens_ = std::max(tokens_ - bytes, -rate_ * to_seconds(kWindow));
  total_ += bytes;
  spend(bytes, now);
}

void Budget::spend(uint64_t bytes, Time now) {
  spent_[std::chrono::floor<std::chrono::milliseconds>(now) + kWindow + 1ms] += bytes;
  spent_bytes_ += bytes;
}

// If other racks hold much of the second's budget, the rest must be spread over the second.
// Otherwise it would be spent in a burst, and a paused guest would wait for the next.
double Budget::refill_rate() const {
  const double held = queue_.held_by_other_racks();
  return held > rate_ / 10 ? std::max(rate_ - held, rate_ / 4) : rate_;
}

void Budget::advance(Time now) {
  const double seconds = to_seconds(now - refilled_);
  const double lost = tokens_ + rate_ * (seconds - to_seconds(kBurst));
  const double idle = queue_.waiting_bytes() == 0 && lost > 0 ? std::min(seconds, lost / rate_) : 0;
  const auto weight = [](double age) { return std::exp(-age / to_seconds(kIdleAveragedOver)); };
  idle_share_ = idle_share_ * weight(seconds) + 1 - weight(idle);
  tokens_ = std::min(tokens_ + refill_rate() * seconds, rate_ * to_seconds(kBurst));
  queue_.advance(now - refilled_);
  refilled_ = now;
  for (; !spent_.empty() && spent_.begin()->first <= now; spent_.erase(spent_.begin()))
    spent_bytes_ -= spent_.begin()->second;
  GANGWAY_CHECK(!spent_.empty() || spent_bytes_ == 0);
}

}  // namespace gangway::rack

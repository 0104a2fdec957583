#include "rack/holds.h"

#include <algorithm>
#include <utility>

namespace gangway::rack {
namespace {

constexpr Duration kWindow = 1s;  // for which bytes count after they may have crossed
constexpr Duration kLowerEvery = 2s;
constexpr Duration kListedFor = 10s;  // after its last ask
// A limit is set to this many times what is held, once that reaches kRaisedAt of it. So a grant
// seldom waits for the ledger, and a silent holder costs about twice what it really held.
constexpr uint64_t kHeadroom = 2;
constexpr double kRaisedAt = 0.75;
constexpr double kLoweredAt = 0.67;

uint64_t sum_of(const std::map<Time, uint64_t>& doubts) {
  uint64_t sum = 0;
  for (const auto& [end, bytes] : doubts) sum += bytes;
  return sum;
}

// Those that end first go first. Returns how many bytes there were.
uint64_t remove(std::map<Time, uint64_t>& doubts, uint64_t bytes) {
  uint64_t removed = 0;
  while (!doubts.empty() && removed < bytes) {
    uint64_t& first = doubts.begin()->second;
    const uint64_t part = std::min(first, bytes - removed);
    removed += part;
    first -= part;
    if (first == 0) doubts.erase(doubts.begin());
  }
  return removed;
}

void add(std::map<Time, uint64_t>& doubts, uint64_t bytes, Time end) {
  using Tenths = std::chrono::duration<int64_t, std::deci>;  // so that the entries stay few
  if (bytes > 0) doubts[std::chrono::ceil<Tenths>(end + kWindow)] += bytes;
}

}  // namespace

Holds::Holds(const Limits& inherited, bool is_complete, Time end) {
  if (!is_complete) unknown_until_ = end + kWindow;
  for (const proto::HoldsRecord::Limit& limit : inherited) {
    Holder& holder = holders_[limit.name()];
    holder.wanted = holder.limit = std::min(limit.bytes(), kUnknown);
    add(holder.doubts, holder.limit, end);
  }
}

void Holds::want(Holder& holder, uint64_t limit) {
  has_news_ |= std::exchange(holder.wanted, limit) != limit;
  holder.writing = std::min(holder.writing, limit);
  holder.limit = std::min(holder.limit, limit);
}

bool Holds::try_hold(const std::string& name, uint64_t bytes, Time now) {
  Holder& holder = holders_[name];
  const uint64_t doubted = sum_of(holder.doubts), needed = holder.held + bytes;
  holder.asked_at = now;
  holder.peak = std::max(holder.peak, needed);
  if (doubted + std::max<double>(least_limit_, needed / kRaisedAt) > holder.wanted)
    want(holder, doubted + std::max(least_limit_, kHeadroom * needed));
  if (doubted + needed > holder.limit) return false;
  holder.held = needed;
  return true;
}

void Holds::release(const std::string& name, uint64_t bytes) {
  if (bytes > 0) holders_.at(name).held -= bytes;
}

void Holds::doubt(const std::string& name, uint64_t bytes, Time end) {
  if (bytes > 0) add(holders_.at(name).doubts, bytes, end);
}

uint64_t Holds::adopt(const std::string& name, uint64_t bytes, Time now) {
  Holder& holder = holders_[name];
  bytes = remove(holder.doubts, bytes);
  holder.held += bytes;
  holder.peak = std::max(holder.peak, holder.held);
  if (bytes > 0) holder.asked_at = now;
  return bytes;
}

// The bytes that go may have crossed a moment ago.
void Holds::lower_doubt(const std::string& name, uint64_t most, Time now) {
  Doubts& doubts = holders_[name].doubts;
  const uint64_t doubted = sum_of(doubts);
  add(lingering_, remove(doubts, doubted - std::min(doubted, most)), now);
}

Time Holds::advance(Time now) {
  if (unknown_until_ && now >= *unknown_until_) {
    unknown_until_.reset();
    has_news_ = true;
  }
  Time next = unknown_until_.value_or(Time::max());
  const auto expire = [&](Doubts& doubts) {
    doubts.erase(doubts.begin(), doubts.upper_bound(now));
    if (!doubts.empty()) next = std::min(next, doubts.begin()->first);
  };
  expire(lingering_);
  for (auto& [name, holder] : holders_) expire(holder.doubts);
  if (now >= next_review_) {
    next_review_ = now + kLowerEvery;
    for (auto& [name, holder] : holders_) {
      const uint64_t least = now < holder.asked_at + kListedFor ? least_limit_ : 0;
      const uint64_t peak = std::exchange(holder.peak, holder.held);
      const uint64_t enough = sum_of(holder.doubts) + std::max(least, kHeadroom * peak);
      if (enough < kLoweredAt * holder.wanted) want(holder, enough);
    }
    std::erase_if(holders_, [](const auto& entry) { return entry.second.wanted == 0; });
  }
  return holders_.empty() ? next : std::min(next, next_review_);
}

uint64_t Holds::in_doubt() const {
  uint64_t sum = is_complete() ? 0 : kUnknown;
  for (const auto& [name, holder] : holders_) sum += sum_of(holder.doubts);
  return sum;
}

uint64_t Holds::room() const { return in_doubt() + sum_of(lingering_); }

Holds::Limits Holds::begin_write() {
  Limits limits;
  for (auto& [name, holder] : holders_) {
    holder.writing = holder.wanted;
    if (holder.wanted == 0) continue;
    proto::HoldsRecord::Limit& limit = *limits.Add();
    limit.set_name(name);
    limit.set_bytes(holder.wanted);
  }
  has_news_ = false;
  return limits;
}

void Holds::end_write(bool is_stored) {
  has_news_ |= !is_stored;
  if (!is_stored) return;
  for (auto& [name, holder] : holders_) holder.limit = holder.writing;
}

}  // namespace gangway::rack

#include "rack/uplink.h"

#include "base/names.h"
#include "ledger/rules/reserve.h"
#include "net/silence.h"

namespace gangway::rack {
namespace {

// The least gap between two leaders' grants. It is needed because the new leader does not know
// what the old one granted in its last second.
constexpr Duration kGapBetweenLeaders = 150ms;
constexpr Duration kConfirmWhenBusy = 400ms;
constexpr Duration kConfirmWhenIdle = 10s;

// Writes of the holders' limits take about half of ledger::kLeaderShare at most, but a few may
// follow each other at once.
constexpr Duration kBetweenWrites = 100ms;
constexpr Duration kBurstOfWrites = 3 * kBetweenWrites;
constexpr size_t kMaxHoldsBytes = 3584;                     // 40 busy hosts with the longest names
constexpr Duration kLeastLimit = 4 * Budget::kGrantLength;  // of the uplink's time

// The most that asking for and releasing one grant puts on the core, each way.
constexpr uint64_t kGrantFee = 400;

// Returns what the next ask on a connection between two leaders is charged, by direction. An ask
// that carries a release costs about half of the most, which is 2% of a thin cap. So the fees
// follow the kernel's count. The handshake's bytes make the first asks pay ahead for replies still
// to come.
std::array<uint64_t, 2> fees_on(const net::ConnectionPtr& leader) {
  constexpr uint64_t kMostOwed = 16 * kGrantFee;  // an idle connection's pings are long past
  struct Paid {
    std::array<uint64_t, 2> bytes{};
  };
  std::array<uint64_t, 2> fees{kGrantFee, kGrantFee};
  if (!leader || !leader->is_open()) return fees;
  const net::TcpInfo tcp = leader->tcp_info();
  for (const auto way : {Uplink::kOut, Uplink::kIn}) {
    const uint64_t crossed = way == Uplink::kOut ? tcp.wire_bytes : tcp.wire_bytes_received;
    uint64_t& paid = leader->state<Paid>().bytes[way];
    const uint64_t owed = std::min(crossed - std::min(paid, crossed), kMostOwed);
    fees[way] = std::min(owed, kGrantFee);
    paid = crossed - owed + fees[way];
  }
  return fees;
}

// A host's name is stored only once. Its inbound limit has "#" and its place among the hosts.
void rename_hosts(const proto::HoldsRecord& record, Holds::Limits& inbound, bool for_storing) {
  std::map<std::string, std::string> names;
  for (int i = 0; i < record.hosts_size(); ++i) {
    const std::string whole = "/" + record.hosts(i).name(), stored = fmt::format("#{}", i);
    for_storing ? names[whole] = stored : names[stored] = whole;
  }
  for (proto::HoldsRecord::Limit& limit : inbound) {
    if (const auto other = names.find(limit.name()); other != names.end())
      limit.set_name(other->second);
  }
}

Holds::Limits inbound_limits_of(const proto::HoldsRecord& record) {
  Holds::Limits limits = record.racks();
  rename_hosts(record, limits, /*for_storing=*/false);
  return limits;
}

}  // namespace

// A frozen daemon closes no connection when its grants expire, so only the receiver does.
Duration Uplink::bytes_last(bool may_be_frozen) const {
  return net::grant_lifetime(network_.failure_timeout()) +
         (may_be_frozen ? net::kPatientTimeoutFactor * network_.failure_timeout() : 0s);
}

Uplink::Uplink(net::Network& network, ledger::Client& ledger, int64_t term,
               std::optional<Time> vacant_since, const proto::HoldsRecord& inherited)
    : network_(network),
      ledger_(ledger),
      term_(term),
      vacated_(vacant_since ? *vacant_since + kConfirmationLasts : Time()),
      begins_(vacant_since ? vacated_ + kGapBetweenLeaders : now()),
      holds_{
          Holds(inherited.hosts(), inherited.is_complete(), begins_ + bytes_last(true)),
          Holds(inbound_limits_of(inherited), inherited.is_complete(), begins_ + bytes_last(true))},
      inherited_bytes_(std::max(holds_[kOut].in_doubt(), holds_[kIn].in_doubt())),
      holds_sequence_(inherited.term() == term ? inherited.sequence() : 0) {
  forget_cap();
  review_holds();
}

Task<> Uplink::run() {
  spawn("granting", [self = shared_from_this()] { return self->serve_budgets(); });
  Time write_due{};
  for (bool write_failed = false; !stopped_;) {
    const Time asked = now();
    recheck_wanted_ = false;
    // A store that refuses writes can still confirm a leader.
    const bool writes = has_news() && asked >= write_due && !write_failed;
    if (writes) write_due = std::max(write_due, asked - kBurstOfWrites) + kBetweenWrites;
    bool leads = true;
    const bool failed = (co_await try_await(confirm(writes), leads)).has_value();
    if (!leads) break;
    write_failed = writes && failed;
    recheck_wanted_ |= failed;
    const auto news = [&] { return has_news() && !failed; };
    co_await confirmation_wanted_.until(
        news, asked + (recheck_wanted_ ? kConfirmWhenBusy / 4 : kConfirmWhenBusy));
    const auto wanted = [&] {
      return busy_ || has_news() || recheck_wanted_ || stopped_ || !waiters_[kOut].empty() ||
             !waiters_[kIn].empty();
    };
    co_await confirmation_wanted_.until(wanted, asked + kConfirmWhenIdle);
    if (news() && now() < write_due && now() < confirmed_until_) co_await sleep(write_due - now());
  }
  stop();
}

// Returns whether this host still leads.
Task<bool> Uplink::confirm(bool writes) {
  proto::ElectLeader request;
  request.set_action(proto::ElectLeader::CONFIRM);
  request.set_term(term_);
  if (writes) {
    proto::HoldsRecord& record = *request.mutable_holds();
    *record.mutable_hosts() = holds_[kOut].begin_write();
    *record.mutable_racks() = holds_[kIn].begin_write();
    rename_hosts(record, *record.mutable_racks(), /*for_storing=*/true);
    record.set_is_complete(holds_[kOut].is_complete());
    if (record.ByteSizeLong() > kMaxHoldsBytes) record.Clear();
    record.set_sequence(++holds_sequence_);
  }
  const Time asked = now();
  unanswered_since_ = unanswered_since_.value_or(asked);
  proto::Leader reply;
  const auto error = co_await try_await(ledger_.elect_leader(request, kConfirmationLasts), reply);
  const bool is_stored = reply.term() == term_ && reply.holds().sequence() == holds_sequence_;
  for (Holds& holds : holds_) {
    if (writes) holds.end_write(is_stored);
  }
  if (error) throw Error(*error);
  if (reply.term() != term_) co_return false;
  // An earlier process of this host may have written in the same term.
  holds_sequence_ = std::max(holds_sequence_, reply.holds().sequence());
  confirmed_until_ = asked + kConfirmationLasts;
  unanswered_since_.reset();
  changed_.notify();
  may_hold_more_.notify();
  co_return true;
}

void Uplink::stop() {
  stopped_ = true;
  host_shares_.stop();
  may_hold_more_.notify();
  changed_.notify();
  confirmation_wanted_.notify();
  for (auto& waiters : waiters_) {
    for (auto& [id, waiter] : waiters) waiter->granted.notify();
  }
  other_leaders_.close();
}

void Uplink::set_cap(uint64_t bits_per_second, bool busy, uint64_t reserve) {
  // Hosts call the ledger when a drain ends, and its last second is still under its cap.
  if (busy_ && !busy) cap_held_until_ = now() + 1s;
  cap_ = busy || now() >= cap_held_until_ ? bits_per_second : std::min(cap_, bits_per_second);
  for (Budget& budget : budgets_) budget.set_cap(cap_, reserve);
  // Bytes in doubt may cross at once, in the same second as the last leader's grants.
  const double doubted = std::min(inherited_bytes_ / (cap_ / 8.0), AskQueue::kMostHeld);
  if (inherited_bytes_ > 0) begins_ = std::max(begins_, vacated_ + from_seconds(doubted));
  busy_ = busy;
  changed_.notify();
  confirmation_wanted_.notify();
}

// A budget keeps a third of so low a cap in reserve.
void Uplink::forget_cap() {
  for (Budget& budget : budgets_) budget.set_cap(8 * ledger::kLeastGranted * 3 / 2);
}

void Uplink::recheck_leadership() {
  recheck_wanted_ = true;
  confirmation_wanted_.notify();
}

// Returns when to call it again.
Time Uplink::review_holds() {
  Time next = Time::max();
  for (const Direction direction : {kOut, kIn}) {
    Budget& budget = budgets_[direction];
    Holds& holds = holds_[direction];
    holds.set_least_limit(std::max<uint64_t>(budget.bytes_per_second() * to_seconds(kLeastLimit),
                                             2 * budget.largest_grant()));
    next = std::min(next, holds.advance(now()));
    budget.set_room(holds.room());
  }
  if (has_news()) confirmation_wanted_.notify();
  return next;
}

Task<> Uplink::serve_budgets() {
  while (!stopped_) {
    const Time instant = now();
    Time next = std::min(review_holds(), instant < begins_ ? begins_ : Time::max());
    if (instant >= begins_ && instant < confirmed_until_) {
      for (const Direction direction : {kOut, kIn}) {
        for (const Budget::Grant& grant : budgets_[direction].grant(instant)) {
          Waiter& waiter = *waiters_[direction].at(grant.id);
          GANGWAY_CHECK(waiter.bytes == 0 && grant.bytes > 0);
          waiter.bytes = grant.bytes;
          waiter.granted.notify();
        }
        next = std::min(next, budgets_[direction].next_chance(instant));
      }
    }
    co_await changed_.wait(next);
  }
}

Task<proto::Grant> Uplink::take(Direction direction, uint64_t bytes,
                                proto::AskGrant::Urgency urgency, double priority,
                                std::string rack) {
  const Time asked = now();
  const double idle = budgets_[direction].idle_share(asked);
  const Budget::AskId id =
      budgets_[direction].ask(std::max<uint64_t>(bytes, 1), urgency, asked, priority, rack);
  Waiter waiter;
  waiters_[direction][id] = &waiter;
  changed_.notify();
  confirmation_wanted_.notify();
  co_await waiter.granted.until([&] { return waiter.bytes > 0 || stopped_; });
  waiters_[direction].erase(id);
  if (stopped_) throw Error(Error::kConflict, "no longer leads its rack");
  proto::Grant grant;
  grant.set_bytes(waiter.bytes);
  grant.set_idle_percent(std::lround(100 * idle));
  grant.set_waited_us(to_microseconds(now() - asked));
  co_return grant;
}

Task<proto::Grant> Uplink::ask(proto::AskGrant request, net::ConnectionPtr asker) {
  const auto self = shared_from_this();
  if (!request.to_rack().empty()) check_name("a rack", request.to_rack());
  if (request.has_release()) release(request.release(), asker);
  const Direction direction = direction_of(*asker);
  const bool crosses = direction == kOut && !request.to_rack().empty();
  const auto fees = fees_on(direction == kIn ? asker
                            : crosses        ? other_leaders_.account(request.to_rack()).leader()
                                             : nullptr);
  for (const Direction either : {kOut, kIn}) charge_for(*asker, either, fees[either]);
  if (request.renews()) co_return co_await renew(request, direction);
  Budget& budget = budgets_[direction];
  const Time began = now();
  holds_[direction].try_hold(holder_of(direction, *asker), 0, began);  // to write its limit early
  Semaphore::Permit turn;
  if (direction == kIn) turn = co_await await_turn(*asker);
  request.set_bytes(std::clamp<uint64_t>(request.bytes(), 1, budget.largest_grant()));
  HostShares::Asking asking;
  if (direction == kOut) {
    const bool is_paused = request.urgency() == proto::AskGrant::PAUSED;
    asking =
        co_await host_shares_.await_room(asker->peer().name, HostShares::kPages, request.bytes(),
                                         is_paused, budget.bytes_per_second());
    if (stopped_ || !asker->is_open()) throw Error(Error::kConflict, "the ask came to nothing");
  }
  const std::shared_ptr<const int> asks = count_ask(request.move());
  request.clear_move();
  proto::Grant inbound;
  inbound.set_bytes(request.bytes());
  inbound.set_idle_percent(100);
  Duration travelled{};
  if (crosses) {
    const Time sent = now();
    inbound = co_await take_inbound(request);
    const Duration queued = std::min<uint64_t>(inbound.waited_us(), 1'000'000) * 1us;
    travelled = std::max(now() - sent - queued, Duration());
    waited_ += queued / *asks;
  }

  proto::Grant grant = co_await take(direction, inbound.bytes(), request.urgency(),
                                     request.priority(), rack_of(*asker));
  if (direction == kOut) waited_ += std::chrono::microseconds(grant.waited_us()) / *asks;
  host_shares_.note_wait(asker->peer().name, std::chrono::microseconds(grant.waited_us()));
  if (co_await await_hold(direction, *asker, grant.bytes())) {
    note_held(asker, request.to_rack(), grant.bytes(), kGrantFee);
  } else {
    budget.refund(grant.bytes(), rack_of(*asker));
    changed_.notify();
    grant.set_bytes(0);
  }
  if (crosses && grant.bytes() < inbound.bytes()) {
    proto::ReleaseGrant unused;
    unused.set_to_rack(request.to_rack());
    unused.set_unused(inbound.bytes() - grant.bytes());
    pass_on(unused);
  }
  if (grant.bytes() == 0) throw Error(Error::kConflict, "the ask came to nothing");
  grant.set_idle_percent(std::min(grant.idle_percent(), inbound.idle_percent()));
  grant.set_waited_us(to_microseconds(now() - began - travelled));
  co_return grant;
}

// Waits until the ledger's limit allows the asker so many more bytes. Returns false if it or this
// leader has gone by then, or the deadline has passed.
Task<bool> Uplink::await_hold(Direction direction, const net::Connection& asker, uint64_t bytes,
                              Time deadline) {
  constexpr Duration kLookAgain = 100ms;
  Holds& holds = holds_[direction];
  for (; !stopped_ && asker.is_open(); co_await may_hold_more_.wait(now() + kLookAgain)) {
    const bool may_hold =
        !is_stalled() && holds.try_hold(holder_of(direction, asker), bytes, now());
    if (has_news()) confirmation_wanted_.notify();
    if (may_hold) co_return true;
    if (now() >= deadline) break;
    if (is_stalled()) recheck_leadership();
  }
  co_return false;
}

// Only a leader that the ledger has lately confirmed may renew. So its successor knows when the
// last of its grants expires.
Task<proto::Grant> Uplink::renew(proto::AskGrant request, Direction direction) {
  proto::Grant grant;
  if (stopped_ || begins_ == Time::max() || now() >= confirmed_until_) {
    recheck_leadership();
    co_return grant;
  }
  if (direction == kOut && !request.to_rack().empty()) co_return co_await take_inbound(request);
  grant.set_bytes(request.bytes());
  co_return grant;
}

// For another rack's ask. The permit is null unless that rack is a stranger.
Task<Semaphore::Permit> Uplink::await_turn(const net::Connection& asker) {
  constexpr Duration kLookAgain = 100ms;
  const std::string rack = asker.peer().rack;
  strangers_.note_ask(rack, now());
  if (!strangers_.contains(rack)) co_return nullptr;
  Semaphore::Permit permit = co_await strangers_asking_[rack].acquire();
  while (!stopped_ && strangers_.contains(rack)) {
    if (!asker.is_open()) throw Error(Error::kUnknown, "the connection was closed");
    const Time turn = strangers_.next_turn(rack, budgets_[kIn].bytes_per_second(), now());
    if (turn <= now()) break;
    co_await changed_.wait(std::min(turn, now() + kLookAgain));
  }
  if (!strangers_.contains(rack)) permit.reset();
  co_return permit;
}

// Returns the number of the move's open asks. This one is among them until the result is dropped.
std::shared_ptr<const int> Uplink::count_ask(uint64_t move) {
  const auto count = asking_.try_emplace(move).first;
  ++count->second;
  return {&count->second, [self = shared_from_this(), count](const int*) {
            if (--count->second == 0) self->asking_.erase(count);
          }};
}

Task<proto::Grant> Uplink::take_inbound(const proto::AskGrant& request) {
  return other_leaders_.take(request, budgets_[kOut].bytes_per_second());
}

void Uplink::charge_for(const net::Connection& asker, Direction direction, uint64_t bytes) {
  if (direction_of(asker) == kOut) {
    const double rate = budgets_[direction].bytes_per_second();
    return charge(direction,
                  host_shares_.believe(asker.peer().name, direction == kIn, bytes, rate));
  }
  const Strangers::Way way = direction == kIn ? Strangers::kSent : Strangers::kReturned;
  bytes = strangers_.believe(rack_of(asker), way, std::min(bytes, kMaxChargeBytes),
                             budgets_[kIn].bytes_per_second(), now());
  if (bytes > 0) budgets_[direction].charge(bytes, now(), rack_of(asker));
}

Uplink::Direction Uplink::direction_of(const net::Connection& asker) const {
  return asker.peer().rack == network_.identity().rack ? kOut : kIn;
}

std::string Uplink::rack_of(const net::Connection& asker) const {
  return direction_of(asker) == kIn ? asker.peer().rack : "";
}

void Uplink::charge(Direction direction, uint64_t bytes) {
  if (bytes > 0) budgets_[direction].charge(std::min(bytes, kMaxChargeBytes), now());
}

Task<> Uplink::spend(Direction direction, uint64_t bytes) {
  const auto self = shared_from_this();
  while (bytes > 0) {
    const proto::Grant grant = co_await take(direction, bytes, proto::AskGrant::CATCHING_UP);
    budgets_[direction].release(grant.bytes(), now());
    bytes -= grant.bytes();
  }
}

}  // namespace gangway::rack

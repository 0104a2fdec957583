#include "rack/uplink.h"

#include "base/names.h"
#include "ledger/rules/reserve.h"
#include "net/silence.h"

namespace gangway::rack {
namespace {

// The gap between two leaders' grants. It is needed because the new leader does not know what the
// old one granted.
constexpr Duration kGapBetweenLeaders = 150ms;
constexpr Duration kConfirmWhenBusy = 400ms;
constexpr Duration kConfirmWhenIdle = 10s;

// What asking for and releasing one grant puts on the core, each way.
constexpr uint64_t kGrantFee = 400;

// How long a frozen daemon's bytes may outlast their grant. It closes no connection when that
// expires, so only the receiver does.
Duration frozen_bytes_last(const net::Network& network) {
  return net::kPatientTimeoutFactor * network.failure_timeout();
}

}  // namespace

Uplink::Uplink(net::Network& network, ledger::Client& ledger, int64_t term,
               std::optional<Time> vacant_since, const proto::HoldsRecord& inherited)
    : network_(network),
      ledger_(ledger),
      term_(term),
      grant_lifetime_(net::grant_lifetime(network.failure_timeout())),
      begins_(vacant_since ? *vacant_since + kConfirmationLasts + kGapBetweenLeaders : now()) {
  forget_cap();
  if (!vacant_since) return;
  // A host that is cut off or frozen tells nobody what waits in its sockets.
  const double held = inherited.is_little() ? HoldPromise::kLittle : AskQueue::kMostHeld;
  for (Budget& budget : budgets_)
    budget.leave_share(held, begins_ + grant_lifetime_ + frozen_bytes_last(network));
}

Task<> Uplink::run() {
  spawn("granting", [self = shared_from_this()] { return self->serve_budgets(); });
  proto::ElectLeader confirm;
  confirm.set_action(proto::ElectLeader::CONFIRM);
  confirm.set_term(term_);
  while (!stopped_) {
    const Time asked = now();
    recheck_wanted_ = false;
    unanswered_since_ = unanswered_since_.value_or(asked);
    const uint64_t sequence = promise_.wanted().sequence();
    confirm.clear_holds();
    if (!promise_.is_stored()) *confirm.mutable_holds() = promise_.wanted();
    try {
      const proto::Leader confirmed = co_await ledger_.elect_leader(confirm, kConfirmationLasts);
      if (confirmed.term() != term_) break;
      promise_.note_stored(confirmed.holds());
      confirmed_until_ = asked + kConfirmationLasts;
      unanswered_since_.reset();
      changed_.notify();
    } catch (const Error&) {
      recheck_wanted_ = true;
    }
    const auto has_news = [&] { return promise_.wanted().sequence() != sequence; };
    co_await confirmation_wanted_.until(
        has_news, asked + (recheck_wanted_ ? kConfirmWhenBusy / 4 : kConfirmWhenBusy));
    const auto wanted = [&] {
      return busy_ || has_news() || recheck_wanted_ || stopped_ || !waiters_[kOut].empty() ||
             !waiters_[kIn].empty();
    };
    co_await confirmation_wanted_.until(wanted, asked + kConfirmWhenIdle);
  }
  stop();
}

void Uplink::stop() {
  stopped_ = true;
  host_shares_.stop();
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

void Uplink::review_promise() {
  promise_.review(std::max(budgets_[kOut].held_share(), budgets_[kIn].held_share()), now());
  if (!promise_.is_stored()) confirmation_wanted_.notify();
  for (Budget& budget : budgets_)
    budget.limit_held_share(promise_.binds() ? std::optional(HoldPromise::kLittle) : std::nullopt);
}

Task<> Uplink::serve_budgets() {
  while (!stopped_) {
    review_promise();
    const Time instant = now();
    Time next = instant < begins_ ? begins_ : Time::max();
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
    review_promise();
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
  if (request.has_renews()) co_return co_await renew(request, asker);
  const Direction direction = direction_of(*asker);
  Semaphore::Permit turn;
  if (direction == kIn) turn = co_await await_turn(*asker);
  uint64_t bytes = std::min(request.bytes(), budgets_[direction].largest_grant());
  HostShares::Asking asking;
  if (direction == kOut) {
    const bool is_paused = request.urgency() == proto::AskGrant::PAUSED;
    asking = co_await host_shares_.await_room(asker->peer().name, HostShares::kPages, bytes,
                                              is_paused, budgets_[kOut].bytes_per_second());
    if (stopped_ || !asker->is_open()) throw Error(Error::kConflict, "the ask came to nothing");
  }
  const std::shared_ptr<const int> asks = count_ask(request.move());
  request.clear_move();
  Outstanding outstanding;
  uint32_t idle_inbound = 100;
  proto::GrantAccounts accounts;
  if (direction == kOut && !request.to_rack().empty()) {
    request.set_bytes(bytes);
    const proto::Grant inbound = co_await take_inbound(request, outstanding);
    bytes = std::min(bytes, inbound.bytes());
    idle_inbound = inbound.idle_percent();
    accounts.set_in(inbound.accounts().in());
    waited_ +=
        std::chrono::microseconds(std::min<uint64_t>(inbound.waited_us(), 1'000'000)) / *asks;
  }
  for (const Direction either : {kOut, kIn}) charge_for(*asker, either, kGrantFee);

  proto::Grant grant =
      co_await take(direction, bytes, request.urgency(), request.priority(), rack_of(*asker));
  grant.set_idle_percent(std::min(grant.idle_percent(), idle_inbound));
  if (direction == kOut) waited_ += std::chrono::microseconds(grant.waited_us()) / *asks;
  host_shares_.note_wait(asker->peer().name, std::chrono::microseconds(grant.waited_us()));
  Account& account = account_of(asker);
  direction == kOut ? accounts.set_out(account.id) : accounts.set_in(account.id);
  *grant.mutable_accounts() = accounts;
  Outstanding& total = account.by_rack[request.to_rack()];
  total.bytes += grant.bytes();
  if (direction == kOut)
    host_shares_.note_grant(asker->peer().name, HostShares::kPages, grant.bytes());
  if (direction == kIn) {
    strangers_.note_grant(asker->peer().rack, grant.bytes(), kGrantFee,
                          budgets_[kIn].bytes_per_second(), now());
  }
  total.other_leader = outstanding.other_leader;
  if (const auto other = outstanding.other_leader.lock(); other && grant.bytes() < bytes) {
    proto::ReleaseGrant unused;  // the cap has just been lowered
    unused.set_to_rack(request.to_rack());
    unused.set_delivered(bytes - grant.bytes());
    other->tell(unused);
  }
  co_return grant;
}

// Only a leader that the ledger has lately confirmed may renew. So its successor knows when the
// last of its grants expires.
Task<proto::Grant> Uplink::renew(proto::AskGrant request, net::ConnectionPtr asker) {
  const Direction direction = direction_of(*asker);
  for (const Direction either : {kOut, kIn}) charge_for(*asker, either, kGrantFee);
  const uint64_t account = direction == kOut ? request.renews().out() : request.renews().in();
  proto::Grant grant;
  if (account != account_of(asker).id) {
    // Its word alone must not halve this uplink.
    if (direction == kIn && strangers_.contains(rack_of(*asker))) co_return grant;
    budgets_[direction].leave_room(request.bytes(), now() + grant_lifetime_);
  }
  if (stopped_ || begins_ == Time::max() || now() >= confirmed_until_) {
    recheck_leadership();
    co_return grant;
  }
  grant.set_bytes(request.bytes());
  if (Outstanding unused; direction == kOut && !request.to_rack().empty())
    grant = co_await take_inbound(request, unused);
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

Task<proto::Grant> Uplink::take_inbound(const proto::AskGrant& request, Outstanding& outstanding) {
  const net::ConnectionPtr leader = co_await other_leaders_.reach(request.to_rack());
  // This leader would pass the ask on to itself for ever.
  if (direction_of(*leader) == kOut) throw Error(Error::kInvalid, "that is no other rack");
  outstanding.other_leader = leader;
  try {
    co_return co_await leader->call<proto::Grant>(request);
  } catch (const Error& error) {
    leader->close(error.what());
    throw;
  }
}

void Uplink::release(const proto::ReleaseGrant& report, const net::ConnectionPtr& asker) {
  OutstandingByRack& account = account_of(asker).by_rack;
  const auto found = account.find(report.to_rack());
  Outstanding none;  // an earlier leader gave the grant, but what crosses now is charged now
  Outstanding& outstanding = found != account.end() ? found->second : none;
  release_outstanding(*asker, outstanding, report);
  const net::ConnectionPtr other = outstanding.other_leader.lock();
  if (direction_of(*asker) == kOut && is_name(report.to_rack()) && !(other && other->is_open()))
    tell_next_leader(report.to_rack(), std::min(report.extra(), kMaxChargeBytes));
}

// The receiving rack's leader may have changed too, and knows as little of these bytes.
void Uplink::tell_next_leader(const std::string& rack, uint64_t extra) {
  if (extra == 0 || rack == network_.identity().rack) return;
  uint64_t& untold = untold_[rack];
  if (std::exchange(untold, untold + extra) != 0) return;
  spawn("charging another rack", [self = shared_from_this(), rack, &untold]() -> Task<> {
    net::ConnectionPtr leader;
    co_await try_await(self->other_leaders_.reach(rack), leader);
    proto::ReleaseGrant report;
    report.set_to_rack(rack);
    report.set_extra(std::exchange(untold, 0));
    if (!leader) co_return;
    self->stopped_ ? leader->close("this host no longer leads") : leader->tell(report);
  });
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

void Uplink::release_outstanding(const net::Connection& asker, Outstanding& outstanding,
                                 proto::ReleaseGrant report) {
  const Direction direction = direction_of(asker);
  report.set_delivered(std::min(report.delivered(), outstanding.bytes));
  outstanding.bytes -= report.delivered();
  if (direction == kOut)
    host_shares_.note_release(asker.peer().name, HostShares::kPages, report.delivered());
  if (direction == kIn) strangers_.note_release(asker.peer().rack, report.delivered());
  if (report.sender_is_lost()) {
    const bool may_be_frozen =
        report.sender_is_silent() && (direction == kOut || !strangers_.contains(rack_of(asker)));
    const Duration longer = may_be_frozen ? frozen_bytes_last(network_) : 0s;
    budgets_[direction].write_off(report.delivered(), now() + grant_lifetime_ + longer,
                                  rack_of(asker));
    if (direction == kIn && report.delivered() > 0)
      strangers_.note_write_off(asker.peer().rack, report.delivered(), now() + grant_lifetime_ + 1s,
                                now());
  } else {
    budgets_[direction].release(report.delivered(), now(), rack_of(asker));
  }
  charge_for(asker, direction, report.extra());
  charge_for(asker, direction == kOut ? kIn : kOut, report.returned());
  if (const auto other = outstanding.other_leader.lock()) other->tell(report);
  changed_.notify();
}

Uplink::Direction Uplink::direction_of(const net::Connection& asker) const {
  return asker.peer().rack == network_.identity().rack ? kOut : kIn;
}

std::string Uplink::rack_of(const net::Connection& asker) const {
  return direction_of(asker) == kIn ? asker.peer().rack : "";
}

Uplink::Account& Uplink::account_of(const net::ConnectionPtr& asker) {
  const auto [account, is_new] = accounts_.try_emplace(asker);
  if (is_new) {
    spawn("releasing grants", [self = shared_from_this(), asker]() -> Task<> {
      co_await sleep(0s);  // it may have closed already, and the caller has a debt to add
      const std::string reason = co_await asker->watch();
      Account& left = self->accounts_[asker];
      for (const Direction way : {kOut, kIn}) self->release_of_call(way, left.of_calls[way], asker);
      for (auto& [rack, outstanding] : left.by_rack) {
        proto::ReleaseGrant all;
        all.set_to_rack(rack);
        all.set_delivered(outstanding.bytes);
        all.set_sender_is_lost(true);
        all.set_sender_is_silent(self->direction_of(*asker) == kOut &&
                                 reason.starts_with(net::kWasSilent));
        self->release_outstanding(*asker, outstanding, all);
      }
      self->accounts_.erase(asker);
    });
  }
  return account->second;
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

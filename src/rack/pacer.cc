#include "rack/pacer.h"

#include "ledger/rules/reserve.h"
#include "rack/budget.h"

namespace gangway::rack {
namespace {

constexpr double kAmpleIdleShare = 0.05;  // a full uplink shows up to 3%
constexpr Duration kMostStocked = 30ms;   // of the uplink's time
constexpr size_t kLeastUsefulGrant = 4 * kKiB;
constexpr size_t kFrameBytes = kMiB;
// Of a full uplink's time. So its leader gives about 2,000 grants a second, however high the cap.
constexpr Duration kBatch = 500us;

// Bytes that queue in a socket keep their grants, and are charged again once they are overdue. So
// on a full uplink a bulk sender takes grants only as fast as its path delivers. With those that it
// has asked for, it may hold what it sends in about 10 ms and in the time that its asks travel. The
// more of the uplink is idle, the more it may hold. journal/budget.md has the measurements.
size_t most_undelivered(const GrantStock& stock, double idle_share) {
  constexpr size_t kLeast = 512 * kKiB;
  const size_t bytes = std::max(kLeast, stock.target(now()) / 4 + stock.used_in_travel(now()));
  return bytes * (1 + idle_share / kAmpleIdleShare);
}
constexpr size_t kLeastBulkBytes = 128 * kKiB;  // offers are shorter, and do not wait
// A stream that was held back delivers nothing until it has grants for all of its bytes.
constexpr Duration kLongestWaitForDelivery = 100ms;

}  // namespace

std::shared_ptr<Pacer> Pacer::attach(Member& member, net::Connection& connection,
                                     const std::string& stands_in) {
  const std::string& rack = stands_in.empty() ? connection.peer().rack : stands_in;
  auto pacer = std::make_shared<Pacer>(member, rack);
  if (rack != member.network().identity().rack && !connection.is_paced()) {
    connection.pace_with(pacer);
  }
  return pacer;
}

Task<net::ConnectionPtr> Pacer::dial(Member& member, std::string rack, std::string name,
                                     std::string address, std::function<bool()> is_wanted) {
  constexpr Duration kLookAgain = 50ms;
  if (rack == member.rack()) co_return co_await member.network().dial(name, address);
  const auto pacer = std::make_shared<Pacer>(member, rack);
  pacer->set_urgency(proto::AskGrant::CATCHING_UP);
  pacer->ask(ledger::kHandshakeBytes, /*is_awaited=*/false);
  const Time deadline = now() + net::Connection::kDefaultTimeout;
  while (pacer->stock_.bytes() == 0 && is_wanted() && now() < deadline)
    co_await pacer->stock_changed_.wait(now() + kLookAgain);
  net::ConnectionPtr connection;
  std::optional error = Error(Error::kUnknown, "no grant came for connecting to {}", name);
  pacer->undelivered_ = pacer->stock_.take(ledger::kHandshakeBytes);
  if (pacer->undelivered_ > 0)
    error = co_await try_await(member.network().dial(name, address), connection);
  pacer->close();
  if (error) throw Error(*error);
  co_return connection;
}

Task<net::ConnectionPtr> Pacer::dial(Member& member, std::string rack, std::string name,
                                     std::string address) {
  const Time deadline = now() + net::grant_lifetime(member.network().failure_timeout());
  return dial(member, std::move(rack), std::move(name), std::move(address),
              [deadline] { return now() < deadline; });
}

Task<> Pacer::prepay(size_t bytes, Time deadline) {
  if (to_rack_ == member_.network().identity().rack) co_return;
  ask(bytes, /*is_awaited=*/false);
  co_await stock_changed_.wait(deadline);
}

// An ask that is awaited spares a caller of the same urgency its own.
void Pacer::ask(size_t bytes, bool is_awaited) {
  const size_t counted = is_awaited ? bytes : 0;
  size_t& awaited = awaited_[urgency_];
  awaited += counted;
  spawn("asking for a grant",
        [this, self = shared_from_this(), bytes, counted, &awaited]() -> Task<> {
          const size_t granted = co_await ask_leader(bytes);
          awaited -= counted;
          if (closed_) co_return give_back(granted);
          stock_.add(granted, now());
          stock_changed_.notify();
          co_await sleep(GrantStock::kLifetime);
          give_back(stock_.drop_expired(now()));
        });
}

void Pacer::give_back(size_t unused) {
  proto::ReleaseGrant report;
  report.set_unused(unused);
  if (unused > 0) account_.release(report, bytes_per_second());
}

// A grant counts against the cap for as long as it is held. So on a full uplink a sender asks ahead
// only for the time that its asks travel.
size_t Pacer::stock_target() const {
  if (closed_ || urgency_ == proto::AskGrant::PAUSED) return 0;
  const size_t target =
      idle_share_ < kAmpleIdleShare ? stock_.used_in_travel(now()) : stock_.target(now());
  return std::min<size_t>(target, bytes_per_second() * to_seconds(kMostStocked));
}

bool Pacer::is_relaxed() const {
  return idle_share_ >= kAmpleIdleShare && stock_target() >= kFrameBytes;
}

// What one ask should be for, if that is several frames. Otherwise 0.
size_t Pacer::batch() const {
  const Duration length = idle_share_ < kAmpleIdleShare ? kBatch : Budget::kGrantLength;
  const size_t bytes =
      std::min<size_t>(stock_.target(now()) / 2, bytes_per_second() * to_seconds(length));
  return bytes > kFrameBytes ? bytes : 0;
}

void Pacer::ask_for_waiting(size_t least) {
  const size_t largest = Budget::largest_grant_at(bytes_per_second());
  for (size_t all = stock_.bytes() + awaited_[urgency_]; all < waiting_;) {
    const size_t bytes = std::max({std::min(waiting_ - all, largest), least, batch()});
    ask(bytes, /*is_awaited=*/true);
    all += bytes;
  }
}

void Pacer::ask_ahead() {
  const size_t each = std::max(
      batch(), std::min<size_t>(kFrameBytes, Budget::largest_grant_at(bytes_per_second())));
  const size_t target = waiting_ + stock_target();
  for (size_t all = stock_.bytes() + awaited_[urgency_]; all + each <= target; all += each)
    ask(each, /*is_awaited=*/true);
}

Task<size_t> Pacer::acquire(size_t wanted) {
  const auto has_room = [&] {
    return closed_ || wanted < kLeastBulkBytes || urgency_ != proto::AskGrant::BULK ||
           undelivered_ + waiting_ < most_undelivered(stock_, idle_share_);
  };
  co_await stock_changed_.until(has_room, now() + kLongestWaitForDelivery);
  const size_t least = std::min(wanted, kLeastUsefulGrant);
  const size_t share = std::min<size_t>(wanted, Budget::largest_grant_at(bytes_per_second()));
  const Time began = now();
  waiting_ += share;
  if (!closed_) ask_for_waiting(least);
  const Semaphore::Permit turn = co_await turn_.acquire();
  for (;; co_await stock_changed_.wait()) {
    if (closed_) throw Error(Error::kUnknown, "the connection was closed");
    give_back(stock_.drop_expired(now()));
    if (stock_.bytes() >= least) break;
    ask_for_waiting(least);
  }
  waiting_ -= share;
  const size_t granted = stock_.take(wanted);
  undelivered_ += granted;
  waited_ += now() - std::max(began, granted_at_);  // lanes wait at the same time
  granted_at_ = now();
  stock_.note_sent(granted, granted_at_);
  ask_ahead();
  co_return granted;
}

void Pacer::set_urgency(proto::AskGrant::Urgency urgency) {
  urgency_ = urgency;
  stock_changed_.notify();
}

// Returns 0 once this pacer is closed.
Task<size_t> Pacer::ask_leader(size_t wanted) {
  proto::AskGrant request;
  request.set_bytes(wanted);
  for (bool first = true; !closed_; first = false) {
    if (!first) co_await sleep(25ms);  // one of the two racks is between leaders
    request.set_urgency(urgency_);
    request.set_move(move_);
    const Time asked = now();
    proto::Grant grant;
    if (!account_.is_connected() || co_await try_await(account_.ask(request, 24h), grant)) continue;
    idle_share_ = grant.idle_percent() / 100.0;
    stock_.note_answer(now() - asked, std::min<uint64_t>(grant.waited_us(), UINT32_MAX) * 1us);
    co_return grant.bytes();
  }
  co_return 0;
}

Task<> Pacer::renew(size_t bytes, Time deadline) {
  proto::AskGrant request;
  request.set_bytes(bytes);
  request.set_renews(true);
  if ((co_await account_.ask(request, deadline - now())).bytes() == 0)
    throw Error(Error::kUnknown, "a leader cannot renew grants just now");
}

void Pacer::delivered(size_t bytes, size_t extra, size_t returned) {
  proto::ReleaseGrant report;
  report.set_delivered(std::min(bytes, undelivered_));
  report.set_extra(extra);
  report.set_returned(returned);
  undelivered_ -= report.delivered();
  account_.release(report, bytes_per_second());
  stock_changed_.notify();
}

void Pacer::close() {
  closed_ = true;
  give_back(stock_.take(stock_.bytes()));
  if (undelivered_ > 0) delivered(undelivered_, 0, 0);
  stock_changed_.notify();
}

}  // namespace gangway::rack

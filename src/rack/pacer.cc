#include "rack/pacer.h"

#include "ledger/rules/reserve.h"
#include "rack/budget.h"

namespace gangway::rack {
namespace {

constexpr double kAmpleIdleShare = 0.05;  // a full uplink shows up to 3%
constexpr size_t kLeastStocked = kMiB;    // a sender of less gains nothing
constexpr Duration kMostStocked = 30ms;   // of the uplink's time
constexpr Duration kReportDelay = 10ms;   // while it keeps a stock
// Bytes without a grant count against the cap only once they are reported, so only a few may wait.
constexpr size_t kMaxUnreported = 32 * kKiB;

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
  pacer->ask_ahead(ledger::kHandshakeBytes, /*is_awaited=*/false);
  const Time deadline = now() + net::Connection::kDefaultTimeout;
  while (pacer->stock_.bytes() == 0 && is_wanted() && now() < deadline)
    co_await pacer->stock_changed_.wait(now() + kLookAgain);
  net::ConnectionPtr connection;
  std::optional error = Error(Error::kUnknown, "no grant came for connecting to {}", name);
  if (pacer->stock_.bytes() > 0)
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
  ask_ahead(bytes, /*is_awaited=*/false);
  co_await stock_changed_.wait(deadline);
}

void Pacer::ask_ahead(size_t bytes, bool is_awaited) {
  const size_t awaited = is_awaited ? bytes : 0;
  awaited_ += awaited;
  spawn("asking for a grant", [this, self = shared_from_this(), bytes, awaited]() -> Task<> {
    size_t granted = 0;
    if (!co_await try_await(ask_leader(bytes), granted)) stock_.add(granted, now());
    awaited_ -= awaited;
    stock_changed_.notify();
    co_await sleep(GrantStock::kLifetime);
    give_back_expired();
  });
}

void Pacer::give_back_expired() {
  const size_t expired = stock_.drop_expired(now());
  if (expired > 0 && !closed_) delivered(expired, 0, 0);
}

// A grant counts against the cap for as long as it is held, so a full cap would carry less.
size_t Pacer::stock_target() const {
  if (closed_ || idle_share_ < kAmpleIdleShare || urgency_ == proto::AskGrant::PAUSED) return 0;
  const size_t target = std::min(stock_.target(), bytes_at_cap(kMostStocked));
  return target >= kLeastStocked ? target : 0;
}

size_t Pacer::bytes_at_cap(Duration time) const {
  return member_.view().cap_bits_per_second() / 8.0 * to_seconds(time);
}

void Pacer::fill_stock() {
  const size_t target = stock_target();
  const size_t each = std::min(target / 2, bytes_at_cap(Budget::kGrantLength));
  for (size_t all = stock_.bytes() + awaited_; all < target; all += each)
    ask_ahead(each, /*is_awaited=*/true);
}

Task<size_t> Pacer::acquire(size_t wanted) {
  constexpr size_t kMinUsefulGrant = 4 * kKiB;
  const Time began = now();
  const auto has_stock = [&] {
    give_back_expired();
    return !closed_ && stock_.bytes() >= std::min(wanted, kMinUsefulGrant);
  };
  const bool waits = !has_stock();
  while (!has_stock() && awaited_ > 0 && stock_target() > 0) co_await stock_changed_.wait();
  const size_t granted = has_stock() ? stock_.take(wanted) : co_await ask_leader(wanted);
  // Lanes wait at the same time.
  if (waits) waited_ += now() - std::max(began, granted_at_);
  granted_at_ = now();
  stock_.note_sent(granted, granted_at_);
  fill_stock();
  co_return granted;
}

void Pacer::set_urgency(proto::AskGrant::Urgency urgency) {
  urgency_ = urgency;
  stock_changed_.notify();
}

Task<size_t> Pacer::ask_leader(size_t wanted) {
  proto::AskGrant request;
  request.set_to_rack(to_rack_);
  request.set_bytes(wanted);
  const Time asked = now();
  for (bool first = true; !closed_; first = false) {
    if (!first) co_await sleep(25ms);
    const net::ConnectionPtr leader = member_.leader();
    if (!leader) continue;
    request.set_urgency(urgency_);
    request.set_move(move_);
    size_t granted = 0;
    try {
      const auto grant = co_await leader->call<proto::Grant>(request, 24h);
      granted = grant.bytes();
      idle_share_ = grant.idle_percent() / 100.0;
      if (grant.accounts().out() != accounts_.out() || grant.accounts().in() != accounts_.in())
        accounts_since_ = now();
      accounts_ = grant.accounts();
    } catch (const Error&) {
      continue;  // one of the two racks is between leaders
    }
    stock_.note_answer(now() - asked);
    follow(leader);
    owed_to_grantor_ += granted;
    if (!closed_) co_return std::min(granted, wanted);
    close();
  }
  throw Error(Error::kUnknown, "the connection was closed");
}

Task<> Pacer::renew(size_t bytes, Time granted_at, Time deadline) {
  proto::AskGrant request;
  request.set_to_rack(to_rack_);
  request.set_bytes(bytes);
  *request.mutable_renews() = granted_at >= accounts_since_ ? accounts_ : proto::GrantAccounts();
  const net::ConnectionPtr leader = member_.leader();
  if (!leader) throw Error(Error::kUnknown, "this rack has no leader");
  if ((co_await leader->call<proto::Grant>(request, deadline - now())).bytes() == 0)
    throw Error(Error::kUnknown, "a leader cannot renew grants just now");
}

void Pacer::follow(net::ConnectionPtr leader) {
  if (leader == grantor_) return;
  send_report();
  owed_to_nobody_ += std::exchange(owed_to_grantor_, 0);
  grantor_ = std::move(leader);
}

void Pacer::delivered(size_t bytes, size_t extra, size_t returned) {
  if (!grantor_) return;
  // A connection that is stuck asks for no grant, but a new leader must know of its overdue bytes.
  if (!grantor_->is_open() && member_.leader()) follow(member_.leader());
  const size_t unknown = std::min(bytes, owed_to_nobody_);
  const size_t known = std::min(bytes - unknown, owed_to_grantor_);
  owed_to_nobody_ -= unknown;
  owed_to_grantor_ -= known;
  const bool is_first = !report_;
  if (is_first) report_.emplace().set_to_rack(to_rack_);
  report_->set_delivered(report_->delivered() + known);
  report_->set_extra(report_->extra() + extra + unknown);
  report_->set_returned(report_->returned() + returned);
  if (!is_relaxed() || report_->extra() + report_->returned() > kMaxUnreported)
    return send_report();
  if (!is_first) return;
  spawn("releasing grants", [self = shared_from_this()]() -> Task<> {
    co_await sleep(kReportDelay);
    self->send_report();
  });
}

void Pacer::send_report() {
  if (const auto report = std::exchange(report_, std::nullopt)) grantor_->tell(*report);
}

void Pacer::close() {
  closed_ = true;
  if (owed_to_grantor_ > 0) delivered(owed_to_nobody_ + owed_to_grantor_, 0, 0);
  send_report();
  stock_changed_.notify();
}

}  // namespace gangway::rack

#include "rack/pacer.h"

#include "ledger/rules/reserve.h"

namespace gangway::rack {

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
  spawn("asking for a grant",
        [pacer]() -> Task<> { co_await try_await(pacer->ask_ahead(ledger::kHandshakeBytes)); });
  const Time deadline = now() + net::Connection::kDefaultTimeout;
  while (pacer->prepaid_ == 0 && is_wanted() && now() < deadline)
    co_await pacer->prepaid_changed_.wait(now() + kLookAgain);
  net::ConnectionPtr connection;
  std::optional error = Error(Error::kUnknown, "no grant came for connecting to {}", name);
  if (pacer->prepaid_ > 0)
    error = co_await try_await(member.network().dial(name, address), connection);
  pacer->close();
  if (error) throw Error(*error);
  co_return connection;
}

Task<> Pacer::prepay(size_t bytes, Time deadline) {
  if (to_rack_ == member_.network().identity().rack) co_return;
  spawn("asking for a grant", [self = shared_from_this(), bytes]() -> Task<> {
    co_await try_await(self->ask_ahead(bytes));
  });
  co_await prepaid_changed_.wait(deadline);
}

Task<> Pacer::ask_ahead(size_t bytes) {
  // No longer than the gap between two leaders' grants, since a new leader does not know of it.
  constexpr Duration kPrepaidFor = 150ms;
  const size_t granted = co_await ask_leader(bytes);
  if (prepaid_ > 0) delivered(prepaid_, 0, 0);
  prepaid_ = granted;
  prepaid_until_ = now() + kPrepaidFor;
  prepaid_changed_.notify();
}

Task<size_t> Pacer::acquire(size_t wanted) {
  constexpr size_t kMinUsefulGrant = 4 * kKiB;
  if (!closed_ && now() < prepaid_until_ && prepaid_ >= std::min(wanted, kMinUsefulGrant)) {
    const size_t granted = std::min(wanted, prepaid_);
    prepaid_ -= granted;
    co_return granted;
  }
  if (!closed_ && prepaid_ > 0) delivered(std::exchange(prepaid_, 0), 0, 0);
  co_return co_await ask_leader(wanted);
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
    // Lanes wait at the same time.
    waited_ += now() - std::max(asked, std::exchange(waited_until_, now()));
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
  if (leader != grantor_) owed_to_nobody_ += std::exchange(owed_to_grantor_, 0);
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
  proto::ReleaseGrant report;
  report.set_to_rack(to_rack_);
  report.set_delivered(known);
  report.set_extra(extra + unknown);
  report.set_returned(returned);
  grantor_->tell(report);
}

void Pacer::close() {
  closed_ = true;
  if (owed_to_grantor_ > 0) delivered(owed_to_nobody_ + owed_to_grantor_, 0, 0);
}

}  // namespace gangway::rack

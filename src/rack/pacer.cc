#include "rack/pacer.h"

#include "ledger/rules/reserve.h"

namespace gangway::rack {
namespace {

// A grant takes about seven messages, all through two leaders' loops. So while the cap is ample, a
// fast sender asks and reports once for a *batch* of frames. See journal/cpu-for-each-byte.md.
constexpr size_t kFramesInBatch = 4;
constexpr size_t kMinFrameInBatch = 256 * kKiB;
constexpr size_t kMinBytesBeforeBatch = 64 * kMiB;  // without a gap, so little of all is left over
constexpr double kMinIdleShareForBatch = 0.2;
constexpr uint64_t kMinCapForBatch = 5'000'000'000;  // under a lower one, no grant is that large
constexpr Duration kBatchLifetime = 100ms;           // what is left then counts as sent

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
  set_prepaid(co_await ask_leader(bytes), kPrepaidFor);
  prepaid_changed_.notify();
}

void Pacer::set_prepaid(size_t bytes, Duration lifetime) {
  if (prepaid_ > 0) delivered(prepaid_, 0, 0);
  prepaid_ = bytes;
  prepaid_until_ = now() + lifetime;
}

Task<size_t> Pacer::ask_for_batch(size_t wanted) {
  is_asking_for_batch_ = true;
  size_t granted = 0;
  const auto error = co_await try_await(ask_leader(kFramesInBatch * wanted), granted);
  is_asking_for_batch_ = false;
  prepaid_changed_.notify();
  if (error) throw Error(*error);
  if (granted <= wanted) co_return granted;
  set_prepaid(granted - wanted, kBatchLifetime);
  batch_until_ = prepaid_until_;
  spawn("ending a batch", [self = shared_from_this()]() -> Task<> {
    co_await sleep(kBatchLifetime);
    if (!self->closed_ && now() >= self->prepaid_until_) self->set_prepaid(0, 0s);
    if (now() >= self->batch_until_) self->send_report();
  });
  co_return wanted;
}

Task<size_t> Pacer::acquire(size_t wanted) {
  constexpr size_t kMinUsefulGrant = 4 * kKiB;
  if (now() - std::exchange(acquired_at_, now()) > kBatchLifetime) bytes_without_gap_ = 0;
  bytes_without_gap_ += wanted;
  while (is_asking_for_batch_ && !closed_) co_await prepaid_changed_.wait();
  if (!closed_ && now() < prepaid_until_ && prepaid_ >= std::min(wanted, kMinUsefulGrant)) {
    const size_t granted = std::min(wanted, prepaid_);
    prepaid_ -= granted;
    co_return granted;
  }
  if (!closed_ && prepaid_ > 0) delivered(std::exchange(prepaid_, 0), 0, 0);
  const bool is_cap_ample = idle_share_ >= kMinIdleShareForBatch &&
                            member_.view().cap_bits_per_second() >= kMinCapForBatch;
  const bool wants_batch = is_cap_ample && urgency_ == proto::AskGrant::BULK &&
                           wanted >= kMinFrameInBatch && bytes_without_gap_ >= kMinBytesBeforeBatch;
  co_return co_await (wants_batch ? ask_for_batch(wanted) : ask_leader(wanted));
}

Task<size_t> Pacer::ask_leader(size_t wanted) {
  send_report();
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
  report_.set_delivered(report_.delivered() + known);
  report_.set_extra(report_.extra() + extra + unknown);
  report_.set_returned(report_.returned() + returned);
  // A grant counts against the cap until it is reported. Bytes without one do not, so only a few
  // may wait.
  constexpr size_t kMaxUnreported = 32 * kKiB;
  if (now() >= batch_until_ || report_.extra() + report_.returned() > kMaxUnreported) send_report();
}

void Pacer::send_report() {
  if (report_.ByteSizeLong() == 0) return;
  report_.set_to_rack(to_rack_);
  grantor_->tell(std::exchange(report_, {}));
}

void Pacer::close() {
  closed_ = true;
  if (owed_to_grantor_ > 0) delivered(owed_to_nobody_ + owed_to_grantor_, 0, 0);
  send_report();
}

}  // namespace gangway::rack

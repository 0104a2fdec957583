// The part of uplink.h that grants hosts' calls to the ledger.
#include "rack/uplink.h"

namespace gangway::rack {
namespace {

// After these times, a host is told to make its call within its own share.
constexpr Duration kSlowConfirmation = 500ms;
constexpr Duration kMaxCallWait = 3s;

}  // namespace

// A leader that is merely idle has itself confirmed as soon as somebody asks.
bool Uplink::cannot_grant() const {
  const bool is_unanswered = unanswered_since_ && now() > *unanswered_since_ + kSlowConfirmation;
  return now() < begins_ || (is_stalled() && is_unanswered);
}

struct Uplink::Gathering {
  proto::ReleaseCall held;
  bool begun = false;
  bool ended = false;
  bool abandoned = false;
  CondVar changed;
};

Task<proto::CallBytes> Uplink::ask(proto::AskCallGrant request, net::ConnectionPtr asker) {
  constexpr Duration kLookAgain = 100ms;
  const auto self = shared_from_this();
  if (cannot_grant()) co_return proto::CallBytes();
  const auto call = std::make_shared<Gathering>();
  spawn("gathering grants", [self, request, asker, call]() -> Task<> {
    const bool failed = (co_await try_await(self->gather(request, asker, *call))).has_value();
    call->ended = true;
    call->changed.notify();
    if (call->abandoned || failed) self->release(std::exchange(call->held, {}), asker);
  });
  const Time deadline = now() + kMaxCallWait;
  while (!call->ended && !cannot_grant() && (call->begun || now() < deadline))
    co_await call->changed.wait(now() + kLookAgain);
  call->abandoned = !call->ended;
  co_return call->ended && !stopped_ ? call->held.granted() : proto::CallBytes();
}

Task<> Uplink::gather(proto::AskCallGrant request, net::ConnectionPtr asker, Gathering& call) {
  const proto::CallBytes& bytes = request.bytes();
  const Budget& budget = budgets_[kIn];
  for (const Direction way : {kOut, kIn})
    holds_[way].try_hold(holder_of(way, *asker), 0, now());  // so one write has both limits
  const HostShares::Asking asking = co_await host_shares_.await_room(
      asker->peer().name, HostShares::kCalls,
      std::min(std::max(bytes.out(), bytes.in()), budget.largest_call()), request.urgent(),
      budget.bytes_per_second());
  Semaphore::Permit permit;
  if (!request.urgent() || std::max(bytes.out(), bytes.in()) > budget.largest_grant())
    permit = co_await gathering_.acquire();
  if (call.abandoned) co_return;
  call.begun = true;
  co_await take_for_call(kOut, request, asker, call);
  if (!call.abandoned) co_await take_for_call(kIn, request, asker, call);
}

// It may grant less. The host then sends its request slowly, or has the reply come in pieces.
Task<> Uplink::take_for_call(Direction direction, const proto::AskCallGrant& request,
                             net::ConnectionPtr asker, Gathering& call) {
  const auto urgency = request.urgent() ? proto::AskGrant::PAUSED : proto::AskGrant::CATCHING_UP;
  const uint64_t bytes = direction == kOut ? request.bytes().out() : request.bytes().in();
  const auto wanted = [&] { return std::min(bytes, budgets_[direction].largest_call()); };
  proto::CallBytes& granted = *call.held.mutable_granted();
  for (uint64_t held = 0; held < wanted();) {
    const uint64_t more = (co_await take(direction, wanted() - held, urgency)).bytes();
    if (!co_await await_hold(direction, *asker, more, now() + kSlowConfirmation)) {
      budgets_[direction].refund(more);
      changed_.notify();
      throw Error(Error::kConflict, "the ask came to nothing");
    }
    account_of(asker).of_calls[direction] += more;
    host_shares_.note_grant(asker->peer().name, HostShares::kCalls, more);
    held += more;
    direction == kOut ? granted.set_out(held) : granted.set_in(held);
  }
}

void Uplink::release(const proto::ReleaseCall& report, const net::ConnectionPtr& asker) {
  release_of_call(kOut, report.granted().out(), asker);
  release_of_call(kIn, report.granted().in(), asker);
  charge_for(*asker, kOut, report.extra().out());
  charge_for(*asker, kIn, report.extra().in());
  budgets_[kOut].count(std::min(report.covered().out(), kMaxChargeBytes));
  budgets_[kIn].count(std::min(report.covered().in(), kMaxChargeBytes));
}

void Uplink::release_of_call(Direction direction, uint64_t bytes, const net::ConnectionPtr& asker) {
  if (const uint64_t held = close_call(direction, bytes, asker))
    budgets_[direction].release(held, now());
}

// Returns how many of those bytes the asker held. The caller settles them with the budget.
uint64_t Uplink::close_call(Direction direction, uint64_t bytes, const net::ConnectionPtr& asker) {
  Account& account = account_of(asker);
  bytes = std::min(bytes, account.of_calls[direction]);
  if (bytes == 0) return 0;
  account.of_calls[direction] -= bytes;
  holds_[direction].release(holder_of(direction, *asker), bytes);
  host_shares_.note_release(asker->peer().name, HostShares::kCalls, bytes);
  changed_.notify();
  may_hold_more_.notify();
  return bytes;
}

}  // namespace gangway::rack

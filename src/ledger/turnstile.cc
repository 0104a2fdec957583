#include "ledger/turnstile.h"

namespace gangway::ledger {

Task<Turnstile::Pass> Turnstile::enter() {
  if (free_ > 0) {
    --free_;
    co_return Pass(this);
  }
  Waiter waiter;
  waiting_.push_back(&waiter);
  co_await waiter.called.until([&] { return waiter.admitted; }, now() + longest_wait_);
  if (waiter.admitted) co_return Pass(this);
  std::erase(waiting_, &waiter);
  throw Error(Error::kUnknown, "the store is too busy");
}

void Turnstile::Leave::operator()(Turnstile* turnstile) const {
  if (turnstile->waiting_.empty()) {
    ++turnstile->free_;
    return;
  }
  Waiter& newest = *turnstile->waiting_.back();
  turnstile->waiting_.pop_back();
  newest.admitted = true;
  newest.called.notify();
}

}  // namespace gangway::ledger

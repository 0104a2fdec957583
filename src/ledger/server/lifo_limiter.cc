#include "ledger/server/lifo_limiter.h"

namespace gangway::ledger {

Task<LifoLimiter::Permit> LifoLimiter::acquire() {
  if (free_ > 0) {
    --free_;
    co_return Permit(this);
  }
  Waiter waiter;
  waiting_.push_back(&waiter);
  co_await waiter.called.until([&] { return waiter.admitted; }, now() + max_wait_);
  if (waiter.admitted) co_return Permit(this);
  std::erase(waiting_, &waiter);
  throw Error(Error::kUnknown, "the store is too busy");
}

void LifoLimiter::Release::operator()(LifoLimiter* limiter) const {
  if (limiter->waiting_.empty()) {
    ++limiter->free_;
    return;
  }
  Waiter& newest = *limiter->waiting_.back();
  limiter->waiting_.pop_back();
  newest.admitted = true;
  newest.called.notify();
}

}  // namespace gangway::ledger

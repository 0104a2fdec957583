// The part of async.h that meets real time. The simulator has its own.
#include "base/async.h"

#include <boost/asio/redirect_error.hpp>

namespace gangway {

asio::io_context& loop() {
  // Never destroyed: pool threads may still post to it while the process exits.
  static auto* context = new asio::io_context(1);
  return *context;
}

Task<> sleep(Duration duration) {
  asio::steady_timer timer(loop(), duration);
  co_await timer.async_wait(asio::use_awaitable);
}

Task<> CondVar::wait(Time deadline) {
  const auto waiter = waiters_.emplace(waiters_.end(), loop(), deadline);
  boost::system::error_code woken;
  co_await waiter->async_wait(asio::redirect_error(asio::use_awaitable, woken));
  waiters_.erase(waiter);
}

}  // namespace gangway

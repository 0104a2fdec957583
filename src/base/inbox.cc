#include "base/inbox.h"

#include <sys/eventfd.h>

#include "base/error.h"

namespace gangway {

Inbox::Inbox(asio::io_context& context) : bell_(context) {
  const int descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (descriptor < 0) throw system_error("making an event for a thread");
  bell_.assign(descriptor);
  await_bell();
}

// Each caller rings, since an earlier one may have lost its core before it could.
void Inbox::post(std::function<void()> job) {
  auto* const letter = new Letter{std::move(job), newest_.load()};
  while (!newest_.compare_exchange_weak(letter->next, letter)) continue;
  GANGWAY_CHECK(::eventfd_write(bell_.native_handle(), 1) == 0);
}

void Inbox::await_bell() {
  const auto answer = [this](const boost::system::error_code& failure, size_t) {
    if (failure == asio::error::operation_aborted) return;
    run_jobs();
    await_bell();
  };
  bell_.async_read_some(asio::buffer(&rings_, sizeof rings_), answer);
}

void Inbox::run_jobs() {
  Letter* oldest = nullptr;
  for (Letter* letter = newest_.exchange(nullptr); letter != nullptr;)
    letter = std::exchange(letter->next, std::exchange(oldest, letter));
  while (oldest != nullptr) {
    const std::unique_ptr<Letter> letter(std::exchange(oldest, oldest->next));
    letter->job();
  }
}

// Never destroyed, since the pools' threads are detached.
Inbox& inbox_of_the_loop() {
  static auto* inbox = new Inbox(loop());
  return *inbox;
}

}  // namespace gangway

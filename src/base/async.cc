#include "base/async.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <thread>

namespace gangway {
namespace {

const std::thread::id main_thread = std::this_thread::get_id();

Task<> keep_alive(std::function<Task<>()> body) { co_await body(); }

}  // namespace

void check_on_loop(std::source_location caller) {
  if (std::this_thread::get_id() == main_thread) return;
  invariant_failed("only the loop may call this", caller.file_name(), caller.line());
}

void spawn(std::string what, Task<> task) {
  check_on_loop();
  asio::co_spawn(loop(), try_await(std::move(task)),
                 [what = std::move(what)](const std::exception_ptr&, std::optional<Error> error) {
                   if (error) spdlog::warn("{}: {}", what, error->what());
                 });
}

void spawn(std::string what, std::function<Task<>()> body) {
  spawn(std::move(what), keep_alive(std::move(body)));
}

void run(std::function<Task<>()> body) {
  check_on_loop();
  std::exception_ptr failure;
  asio::co_spawn(loop(), keep_alive(std::move(body)), [&](const std::exception_ptr& thrown) {
    failure = thrown;
    loop().stop();
  });
  loop().restart();
  loop().run();
  if (failure) std::rethrow_exception(failure);
}

Task<std::optional<Error>> try_await(Task<> task) {
  try {
    co_await std::move(task);
  } catch (const Error& error) {
    co_return error;
  } catch (const std::exception& other) {
    co_return Error(Error::kFailed, "{}", other.what());
  }
  co_return std::nullopt;
}

void CondVar::notify() {
  check_on_loop();
  for (asio::steady_timer& waiter : waiters_) waiter.cancel();
}

void Semaphore::Release::operator()(Semaphore* semaphore) const {
  ++semaphore->admitted_;
  semaphore->changed_.notify();
}

Task<Semaphore::Permit> Semaphore::acquire() {
  const uint64_t place = arrived_++;
  co_await changed_.until([&] { return place < admitted_; });
  co_return Permit(this);
}

void TaskGroup::start(Task<> task) {
  check_on_loop();
  ++state_->running;
  asio::co_spawn(loop(), std::move(task), [state = state_](const std::exception_ptr& thrown) {
    if (!state->failure) state->failure = thrown;
    if (--state->running == 0) state->finished.notify();
  });
}

void TaskGroup::start(std::function<Task<>()> body) { start(keep_alive(std::move(body))); }

Task<> TaskGroup::join() {
  co_await state_->finished.until([&] { return state_->running == 0; });
  if (state_->failure) std::rethrow_exception(std::exchange(state_->failure, nullptr));
}

Task<> for_each_index(size_t count, size_t at_once, std::function<Task<>(size_t)> visit) {
  size_t next = 0;
  TaskGroup workers;
  const auto work = [&]() -> Task<> {
    while (next < count && !workers.failed()) co_await visit(next++);
  };
  for (size_t i = 0; i < std::min(at_once, count); ++i) workers.start(work());
  co_await workers.join();
}

Task<> with_periodic(Task<> work, std::function<Task<Duration>()> periodic) {
  bool done = false;
  CondVar finished;
  TaskGroup beside;
  beside.start([&]() -> Task<> {
    while (!done) {
      const Duration delay = co_await periodic();
      co_await finished.until([&] { return done; }, now() + delay);
    }
  });
  const auto error = co_await try_await(std::move(work));
  done = true;
  finished.notify();
  co_await beside.join();
  if (error) throw Error(*error);
}

}  // namespace gangway

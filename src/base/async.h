// Gangway's one model of concurrency. All state belongs to one thread, which runs coroutines on
// loop(). Work that computes or blocks goes to a Pool (base/pool.h), and touches only what it is
// handed.
//
// Nothing is cancelled from outside: every wait has a deadline, or ends when a connection closes.
// A coroutine's reference arguments must outlive it, so one that is spawned takes values.
#pragma once

#include <utility>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <source_location>

#include "base/error.h"
#include "base/units.h"

namespace gangway {

namespace asio = boost::asio;

template <typename T = void>
using Task = asio::awaitable<T>;

asio::io_context& loop();

// Asserts "loop only", in release builds too: that this is the main thread, which runs the loop. A
// coroutine needs no such check, since only the loop can start one.
void check_on_loop(std::source_location caller = std::source_location::current());

// Starts a task in the background. It may run up to its first wait, or to its end, before this
// returns. If it throws, that is logged as a failure of `what`.
void spawn(std::string what, Task<> task);
// The same for a coroutine lambda, whose captures are kept alive until it ends.
void spawn(std::string what, std::function<Task<>()> body);

// Runs the loop until the task ends, and throws what it throws. For main() and tests.
void run(std::function<Task<>()> body);

Task<> sleep(Duration duration);

// Runs a task and returns what it threw, if anything: C++ allows no co_await in a catch block.
Task<std::optional<Error>> try_await(Task<> task);
// The same for a task that has a result, which is assigned to `into`, or else dropped.
template <typename T, typename Into = decltype(std::ignore)>
Task<std::optional<Error>> try_await(Task<T> task, Into& into = std::ignore) {
  return try_await([](Task<T> task, Into& into) -> Task<> { into = co_await std::move(task); }(
                                                    std::move(task), into));
}

// Runs `work`. Meanwhile it runs `periodic` repeatedly, and waits between the runs for the delay
// that `periodic` returns.
Task<> with_periodic(Task<> work, std::function<Task<Duration>()> periodic);

// Calls `visit` for each of 0 to `count`, in order, with up to `at_once` calls running. After a
// failure it starts no more, and throws once the others have ended.
Task<> for_each_index(size_t count, size_t at_once, std::function<Task<>(size_t)> visit);

// A condition variable for coroutines.
class CondVar {
 public:
  CondVar() = default;
  CondVar(const CondVar&) = delete;
  CondVar& operator=(const CondVar&) = delete;

  void notify();  // wakes all who are waiting now
  // Returns after a notify() or at the deadline. This object must outlive the wait.
  Task<> wait(Time deadline = Time::max());

  // Returns whether the condition came true before the deadline.
  template <typename Condition>
  Task<bool> until(Condition condition, Time deadline = Time::max()) {
    while (!condition()) {
      if (now() >= deadline) co_return false;
      co_await wait(deadline);
    }
    co_return true;
  }

 private:
  std::list<asio::steady_timer> waiters_;
};

// A counting semaphore for coroutines. Waiters get their permits in the order of arrival.
class Semaphore {
 public:
  struct Release {
    void operator()(Semaphore* semaphore) const;
  };
  using Permit = std::unique_ptr<Semaphore, Release>;

  explicit Semaphore(size_t capacity = 1) : admitted_(capacity) {}
  Task<Permit> acquire();

 private:
  uint64_t arrived_ = 0;
  uint64_t admitted_;
  CondVar changed_;
};

// A set of tasks that run concurrently. They may refer to the caller's locals only if the caller
// always reaches join(), so the caller must not throw before that.
class TaskGroup {
 public:
  void start(Task<> task);
  void start(std::function<Task<>()> body);
  size_t running() const { return state_->running; }
  bool failed() const { return state_->failure != nullptr; }
  // Waits for all of them, then throws what the first to fail threw.
  Task<> join();

 private:
  struct State {
    size_t running = 0;
    std::exception_ptr failure;
    CondVar finished;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace gangway

#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <type_traits>
#include <vector>

#include "base/async.h"

namespace gangway {

enum class Priority { kUrgent, kNormal };  // kUrgent: a guest is paused, or about to be

// A thread pool for work that must not run on the loop. Threads start when they are needed, and end
// when they are idle. Only the loop may call it. The caller waits, so the work may refer to the
// caller's locals.
class Pool {
 public:
  // What cpu_limiter() does with the pool's work. Urgent work is never delayed.
  enum class Limiting { kCounted, kDelayed, kExempt };

  // Each priority has threads of its own, which the kernel schedules at these nice values.
  Pool(size_t max_threads, int urgent_nice, int normal_nice, Limiting limiting = Limiting::kCounted)
      : max_threads_(max_threads), nice_{urgent_nice, normal_nice}, limiting_(limiting) {}

  // Returns what the work returns, or throws what it throws.
  template <typename Work, typename Result = std::invoke_result_t<Work>>
  Task<Result> run(Work work, Priority priority = Priority::kNormal) {
    if constexpr (std::is_void_v<Result>) {
      co_await execute(std::ref(work), priority);
    } else {
      std::optional<Result> result;
      co_await execute([&] { result.emplace(work()); }, priority);
      co_return std::move(*result);
    }
  }

  // Calls work(begin, end) for slices of [0, count), each at most `grain` long, on many threads.
  Task<> for_slices(size_t count, size_t grain, std::function<void(size_t, size_t)> work,
                    Priority priority = Priority::kNormal);

  size_t max_threads() const { return max_threads_; }

 private:
  using Job = std::function<bool()>;  // true: it goes to the back of the queue, and runs again

  struct Workers {
    std::deque<Job> queue;
    size_t threads = 0;
    // The thread that became idle last is woken first: its caches are warm, and the others can end.
    std::vector<std::shared_ptr<std::condition_variable>> idle;
    size_t coming = 0;  // called, and not yet running
    Time last_called;
  };

  Task<> execute(std::function<void()> work, Priority priority);
  Task<> repeat(Job step, Priority priority);
  void submit(Job job, Priority priority);
  void call_one_more(Priority priority, std::unique_lock<std::mutex> lock);
  void serve(Priority priority);

  const size_t max_threads_;
  const std::array<int, 2> nice_;  // by Priority
  const Limiting limiting_;
  std::mutex mutex_;
  std::array<Workers, 2> workers_;  // by Priority
};

// The kernel serves the loop first, then a paused guest's last pages, then its sweeps, then running
// guests, and then the rest. Without the right to go below 0, the first four have equal shares.
// For the loop's thread, once, and for a thread that is as pressed for time.
void favour_the_loop();

Pool& compute();     // hashing and compression
Pool& background();  // the same, when nobody is waiting: it yields to guests
Pool& sweeping();    // reading all of a guest's memory, which must not hold up short urgent work
Pool& populating();  // having the kernel provide the memory of arriving guests
Pool& blocking();    // disks and child processes

}  // namespace gangway

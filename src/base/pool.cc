#include "base/pool.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <thread>

namespace gangway {
namespace {

constexpr Duration kIdleThreadLife = 5s;
constexpr int kLoopNice = -8;

const int nice_at_start = getpriority(PRIO_PROCESS, 0);

void set_nice_of_thread(int nice) { setpriority(PRIO_PROCESS, gettid(), nice_at_start + nice); }

size_t cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

}  // namespace

Task<> Pool::execute(std::function<void()> work, Priority priority) {
  std::exception_ptr failure;
  Signal finished;
  submit(
      [&] {
        try {
          work();
        } catch (...) {
          failure = std::current_exception();
        }
        asio::post(loop(), [&] { finished.notify(); });
      },
      priority);
  co_await finished.wait();
  if (failure) std::rethrow_exception(failure);
}

Task<> Pool::for_slices(size_t count, size_t grain, std::function<void(size_t, size_t)> work,
                        Priority priority) {
  // Each job ends after a few slices, so that more urgent work never waits long for a thread.
  constexpr int kSlicesPerJob = 4;
  std::atomic<size_t> next = 0;
  const auto job = [&] {
    for (int i = 0; i < kSlicesPerJob; ++i) {
      const size_t begin = next.fetch_add(grain);
      if (begin >= count) return;
      work(begin, std::min(count, begin + grain));
    }
  };
  Group lanes;
  for (size_t lane = 0; lane < most_threads_ && lane * grain < count; ++lane) {
    lanes.start([&]() -> Task<> {
      while (next < count && !lanes.failed()) co_await execute(job, priority);
    });
  }
  co_await lanes.join();
}

void Pool::submit(std::function<void()> job, Priority priority) {
  Crew& crew = crews_[static_cast<int>(priority)];
  const std::lock_guard lock(mutex_);
  if (!crew.resting.empty()) {
    crew.resting.back()->notify_one();
    crew.resting.pop_back();
  } else if (crew.threads < most_threads_) {
    std::thread([this, priority] { serve(priority); }).detach();
    ++crew.threads;
  }
  crew.queue.push_back(std::move(job));
}

void Pool::serve(Priority priority) {
  set_nice_of_thread(nice_[static_cast<int>(priority)]);
  Crew& crew = crews_[static_cast<int>(priority)];
  std::condition_variable woken;
  std::unique_lock lock(mutex_);
  for (;;) {
    while (!crew.queue.empty()) {
      const std::function<void()> job = std::move(crew.queue.front());
      crew.queue.pop_front();
      lock.unlock();
      job();
      lock.lock();
    }
    crew.resting.push_back(&woken);
    const auto called = [&] { return std::ranges::count(crew.resting, &woken) == 0; };
    if (!woken.wait_for(lock, kIdleThreadLife, called)) break;
  }
  std::erase(crew.resting, &woken);
  --crew.threads;
}

void favour_the_loop() { set_nice_of_thread(kLoopNice); }

// The pools are never destroyed, since their threads are detached.
Pool& compute() {
  static auto* pool = new Pool(std::min<size_t>(cores(), 16), -4, 5);
  return *pool;
}

Pool& background() {
  static auto* pool = new Pool(std::clamp<size_t>(cores() / 4, 1, 4), 19, 19);
  return *pool;
}

Pool& blocking() {
  static auto* pool = new Pool(32, kLoopNice, 0);
  return *pool;
}

}  // namespace gangway

#include "base/pool.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <thread>

namespace gangway {
namespace {

constexpr Duration kIdleThreadLife = 5s;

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
  {
    const std::lock_guard lock(mutex_);
    queues_[static_cast<int>(priority)].push_back(std::move(job));
    if (queues_[0].size() + queues_[1].size() > idle_threads_ && threads_ < most_threads_) {
      std::thread([this] { serve(); }).detach();
      ++threads_;
    }
  }
  work_arrived_.notify_one();
}

void Pool::serve() {
  if (nice_ != 0) setpriority(PRIO_PROCESS, gettid(), nice_);
  const auto has_work = [&] { return !queues_[0].empty() || !queues_[1].empty(); };
  std::unique_lock lock(mutex_);
  for (;;) {
    ++idle_threads_;
    const bool woken = work_arrived_.wait_for(lock, kIdleThreadLife, has_work);
    --idle_threads_;
    if (!woken) break;
    auto& queue = queues_[queues_[0].empty() ? 1 : 0];
    const std::function<void()> job = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    job();
    lock.lock();
  }
  --threads_;
}

// The pools are never destroyed, since their threads are detached.
Pool& compute() {
  static auto* pool = new Pool(std::min<size_t>(cores(), 16), 0);
  return *pool;
}

Pool& background() {
  static auto* pool = new Pool(std::clamp<size_t>(cores() / 4, 1, 4), 19);
  return *pool;
}

Pool& blocking() {
  static auto* pool = new Pool(32, 0);
  return *pool;
}

}  // namespace gangway

#include "base/pool.h"

#include <openssl/crypto.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/cpu_limiter.h"
#include "base/scheduling.h"
#include "base/starvation.h"
#include "base/workers.h"

namespace gangway {
namespace {

constexpr Duration kIdleThreadLife = 5s;
constexpr Duration kPromptWaking = 200us;
constexpr int kLoopNice = -10;
constexpr int kUrgentNice = -8;
constexpr Duration kShortTurn = 500us;

const int nice_at_start = getpriority(PRIO_PROCESS, 0);

// The threads may still hash or shake hands while the process exits, so OpenSSL must not free its
// state then. Only the first call into it can ask for that.
[[gnu::constructor(101)]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// A paused guest's pages pass from thread to thread a dozen times, while sweeps fill every core. A
// good nice value wins a thread its share, but not at once. One that asks for short turns takes the
// core as it wakes (since Linux 6.12; earlier ones ignore that).
void schedule_thread(int nice) {
  SchedulingAttributes manner;
  setpriority(PRIO_PROCESS, gettid(), nice_at_start + nice);
  manner.nice = getpriority(PRIO_PROCESS, gettid());
  manner.turn_ns = nice <= kUrgentNice ? kShortTurn / 1ns : 0;
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &manner, 0);
}

bool start_thread(std::function<void()> body) {
  try {
    std::thread(std::move(body)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

Task<> Pool::execute(std::function<void()> work, Priority priority) {
  const auto once = [&] {
    work();
    return false;
  };
  co_await repeat(once, priority);
}

Task<> Pool::repeat(Job step, Priority priority) {
  co_await on_another_thread([&](auto finish) {
    const auto job = [&step, finish = std::move(finish)] {
      std::exception_ptr failure;
      try {
        if (step()) return true;
      } catch (...) {
        failure = std::current_exception();
      }
      finish(std::move(failure));
      return false;
    };
    submit(job, priority);
  });
}

Task<> Pool::for_slices(size_t count, size_t grain, std::function<void(size_t, size_t)> work,
                        Priority priority) {
  std::atomic<size_t> next = 0;
  const auto one_slice = [&] {
    const size_t begin = next.fetch_add(grain);
    if (begin < count) work(begin, std::min(count, begin + grain));
    return next < count;
  };
  TaskGroup lanes;
  for (size_t lane = 0; lane < max_threads_ && lane * grain < count; ++lane) {
    lanes.start(repeat(one_slice, priority));
  }
  co_await lanes.join();
}

void Pool::submit(Job job, Priority priority) {
  check_on_loop();
  std::unique_lock lock(mutex_);
  workers_[static_cast<int>(priority)].queue.push_back(std::move(job));
  call_one_more(priority, std::move(lock));
}

// Waking a thread costs as much as a small job. So one is woken at a time, and it wakes the next if
// work is left by then. But on a busy host that one may be waiting for a core, while others are
// free.
void Pool::call_one_more(Priority priority, std::unique_lock<std::mutex> lock) {
  Workers& workers = workers_[static_cast<int>(priority)];
  if (workers.coming >= workers.queue.size()) return;
  const Time instant = now();
  if (workers.coming > 0 && instant < workers.last_called + kPromptWaking) return;
  workers.last_called = instant;
  if (!workers.idle.empty()) {
    const auto bell = std::move(workers.idle.back());
    workers.idle.pop_back();
    ++workers.coming;
    lock.unlock();
    bell->notify_one();
  } else if (workers.threads < max_threads_) {
    if (start_thread([this, priority] { serve(priority); })) {
      ++workers.threads;
      ++workers.coming;
    } else if (workers.threads == 0) {
      // No thread could be started, so the job runs on the loop. That is better than leaving a
      // guest paused. With no thread, this is the only job in the queue.
      const Job job = std::move(workers.queue.back());
      workers.queue.pop_back();
      lock.unlock();
      while (job()) continue;
    }
  }
}

void Pool::serve(Priority priority) {
  schedule_thread(nice_[static_cast<int>(priority)]);
  if (limiting_ == Limiting::kExempt) pthread_setname_np(pthread_self(), CpuLimiter::kExemptThread);
  Workers& workers = workers_[static_cast<int>(priority)];
  const auto bell = std::make_shared<std::condition_variable>();
  const auto called = [&] { return std::ranges::count(workers.idle, bell) == 0; };
  std::unique_lock lock(mutex_);
  do {
    --workers.coming;
    while (!workers.queue.empty()) {
      Job job = std::move(workers.queue.front());
      workers.queue.pop_front();
      call_one_more(priority, std::move(lock));
      std::unique_lock<std::mutex> turn;
      if (limiting_ == Limiting::kDelayed && priority == Priority::kNormal) {
        cpu_limiter().wait();
        give_way_to_reservations();
        turn = give_way_to_starved_loop();
      }
      bool again = false;
      if (limiting_ == Limiting::kExempt) {
        cpu_limiter().run_exempt([&] { again = job(); });
      } else {
        again = job();
      }
      turn = {};
      lock = std::unique_lock(mutex_);
      if (again) workers.queue.push_back(std::move(job));
    }
    workers.idle.push_back(bell);
  } while (bell->wait_for(lock, kIdleThreadLife, called));
  std::erase(workers.idle, bell);
  --workers.threads;
}

void favour_the_loop() { schedule_thread(kLoopNice); }

// The pools are never destroyed, since their threads are detached.
Pool& compute() {
  static auto* pool =
      new Pool(std::min<size_t>(usable_cores(), 16), kUrgentNice, 5, Pool::Limiting::kDelayed);
  return *pool;
}

Pool& sweeping() {
  static auto* pool =
      new Pool(std::min<size_t>(usable_cores(), 32), -4, 5, Pool::Limiting::kDelayed);
  return *pool;
}

Pool& background() {
  static auto* pool =
      new Pool(std::clamp<size_t>(usable_cores() / 4, 1, 4), 19, 19, Pool::Limiting::kExempt);
  return *pool;
}

Pool& populating() {
  static auto* pool =
      new Pool(std::clamp<size_t>(usable_cores() * 3 / 8, 1, 8), 5, 5, Pool::Limiting::kDelayed);
  return *pool;
}

Pool& blocking() {
  static auto* pool = new Pool(32, kLoopNice, 0);
  return *pool;
}

}  // namespace gangway

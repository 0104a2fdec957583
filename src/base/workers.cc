#include "base/workers.h"

#include <algorithm>
#include <thread>

#include "base/cpu_limiter.h"
#include "base/pool.h"

namespace gangway {
namespace {

// journal/data-path.md has the measurements.
constexpr size_t kMaxWorkers = 8;
constexpr size_t kMinBytes = 64 * kKiB;
constexpr size_t kMinPages = 96;

// Starts that worker when its turn first comes.
Worker* worker_for(size_t turn) {
  check_on_loop();
  static auto& workers =
      *new std::vector<Worker*>(std::clamp<size_t>(usable_cores() / 2, 1, kMaxWorkers));
  Worker*& worker = workers[turn % workers.size()];
  if (worker != nullptr) return worker;
  try {
    auto made = std::make_unique<Worker>();
    std::thread([&context = made->context()] {
      pthread_setname_np(pthread_self(), "gangway-worker");
      favour_the_loop();
      context.run();
    }).detach();
    return worker = made.release();
  } catch (const std::runtime_error&) {
    return nullptr;  // there is no thread or no descriptor to be had
  }
}

}  // namespace

Worker* Worker::for_transfer_of(size_t bytes) {
  static size_t turn = 0;
  return bytes >= kMinBytes ? worker_for(turn++) : nullptr;
}

asio::io_context& Worker::context() { return context_; }

void Worker::post(std::function<void()> job) { inbox_.post(std::move(job)); }

Task<> on_another_thread(std::function<void(std::function<void(std::exception_ptr)>)> begin) {
  Inbox& inbox = inbox_of_the_loop();
  const auto initiate = [&](auto handler) {
    begin([&inbox, resume = std::make_shared<decltype(handler)>(std::move(handler))](
              std::exception_ptr failure) {
      inbox.post([resume, failure = std::move(failure)] {
        auto own = std::move(*resume);  // `resume` may end on the other thread
        own(failure);
      });
    });
  };
  co_await asio::async_initiate<decltype(asio::use_awaitable), void(std::exception_ptr)>(
      initiate, asio::use_awaitable);
}

Task<> on_a_worker(size_t pages, std::function<void()> job) {
  static size_t turn = 0;
  Worker* const worker = pages >= kMinPages ? worker_for(turn++) : nullptr;
  if (worker == nullptr) co_return job();
  co_await on_another_thread([&](auto finish) {
    worker->post([&job, finish = std::move(finish)] {
      std::exception_ptr failure;
      try {
        job();
      } catch (...) {
        failure = std::current_exception();
      }
      finish(std::move(failure));
    });
  });
}

}  // namespace gangway

// Stands in for base/loop.cc, base/pool.cc, the clocks and the random generator.
#include <openssl/rand.h>

#include <boost/asio/redirect_error.hpp>

#include "base/pool.h"
#include "sim/world.h"
#include "vault/disk.h"

using gangway::sim::world;

std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  return world().time;
}

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  return time_point(world().time.time_since_epoch() + std::chrono::years(50));
}

int RAND_bytes(unsigned char* bytes, int count) {
  std::generate_n(bytes, count, [] { return world().random(); });
  return 1;
}

namespace gangway {

asio::io_context& loop() { return world().current->loop; }

// Asio's timer never expires here. It is only something to wait on, and to cancel.
Task<> CondVar::wait(Time deadline) {
  const auto waiter = waiters_.emplace(waiters_.end(), loop(), Time::max());
  // A daemon that was stopped may come to an alarm after the wait has ended.
  const auto waiting = std::make_shared<bool>(true);
  sim::World::Alarm alarm;
  if (deadline != Time::max()) {
    alarm = world().at(deadline, world().current, [waiter, waiting] {
      if (*waiting) waiter->cancel();
    });
  }
  boost::system::error_code woken;
  co_await waiter->async_wait(asio::redirect_error(asio::use_awaitable, woken));
  *waiting = false;
  world().cancel(alarm);
  waiters_.erase(waiter);
}

Task<> sleep(Duration duration) {
  CondVar never;
  co_await never.wait(now() + duration);
}

// The work happens at one instant, some time after it was asked for and before that is known.
Task<> Pool::execute(std::function<void()> work, Priority priority) {
  if (this == &blocking() && priority == Priority::kUrgent)
    world().on_urgent_call(world().current->machine);
  const bool is_vault = this == &vault::disk_threads();
  const auto resource = is_vault || this == &blocking() ? proto::SLOW_DISK : proto::SLOW_CORES;
  co_await sleep(world().delay(world().current->machine.slowness == resource ? 3ms : 100us, 100ms));
  sim::Machine& machine = world().current->machine;
  if (this == &compute() && machine.computing_takes > 0s) {
    const Time begins = machine.has_one_core ? std::max(now(), machine.core_is_busy_until) : now();
    machine.core_is_busy_until = begins + machine.computing_takes;
    co_await sleep(machine.core_is_busy_until - now());
  }
  while (machine.hung || (is_vault && machine.disk_fault == machine.kHangs)) co_await sleep(1s);
  work();
  co_await sleep(world().delay(100us, 100ms));
}

Task<> Pool::for_slices(size_t count, size_t grain, std::function<void(size_t, size_t)> work,
                        Priority priority) {
  for (size_t begin = 0; begin < count; begin += grain) {
    co_await execute([&] { work(begin, std::min(count, begin + grain)); }, priority);
  }
}

Pool& compute() {
  static auto* pool = new Pool(1, 0, 0);
  return *pool;
}
Pool& background() { return compute(); }
Pool& sweeping() { return compute(); }
Pool& populating() { return compute(); }
Pool& blocking() {
  static auto* pool = new Pool(1, 0, 0);
  return *pool;
}

}  // namespace gangway

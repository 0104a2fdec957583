// Stands in for base/workers.cc. A worker's task runs on its daemon's own loop, some time after it
// was asked for and before that is known. The seed chooses which sockets and jobs go to a worker,
// whatever their size, and so in which order they meet.
#include "base/workers.h"

#include "sim/world.h"

namespace gangway {

using sim::world;

Worker* Worker::for_transfer_of(size_t bytes) {
  static auto* const any = new Worker;
  return bytes >= kPageSize / 2 && world().one_in(4) ? any : nullptr;
}

asio::io_context& Worker::context() { return loop(); }

void Worker::post(std::function<void()> job) { job(); }

Task<> on_a_worker(size_t, std::function<void()> job) {
  if (world().one_in(4)) co_return job();
  co_await sleep(world().delay(50us, 20ms));
  job();
  co_await sleep(world().delay(50us, 20ms));
}

}  // namespace gangway

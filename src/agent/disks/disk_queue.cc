#include "agent/disks/disk_queue.h"

namespace gangway::agent {
namespace {

// A request may take this long on any disk. On a slower one, it may take twice its best time.
constexpr Duration kHarmlessLatency = 3ms;
constexpr size_t kLargeRequest = kMiB;

}  // namespace

void DiskWindow::after_request(size_t bytes, Duration took, bool was_full) {
  if (bytes >= kLargeRequest) fastest_ = std::min(took, fastest_.value_or(took));
  if (took > std::max(kHarmlessLatency, 2 * fastest_.value_or(0s))) {
    bytes_ = std::max(bytes_ - std::min(bytes / 2, bytes_), kLeast);
  } else if (was_full) {
    bytes_ = std::min(bytes_ + bytes / 4, kMost);
  }
}

Task<> DiskQueue::run(dev_t disk, size_t bytes, std::function<Task<Duration>()> request) {
  Disk& own = disks_[disk];
  ++own.waiting;
  Semaphore::Permit first = co_await own.next.acquire();
  const auto fits = [&] {
    return own.bytes_under_way == 0 || own.bytes_under_way + bytes <= own.window.bytes();
  };
  while (now() < held_until() || !fits())
    co_await changed_.wait(now() < held_until() ? held_until() : Time::max());
  --own.waiting;
  own.bytes_under_way += bytes;
  first.reset();

  Duration took{};
  const auto error = co_await try_await(request(), took);
  own.bytes_under_way -= bytes;
  if (!error) own.window.after_request(bytes, took, own.waiting > 0);
  changed_.notify();
  if (error) throw Error(*error);
}

std::shared_ptr<void> DiskQueue::hold() {
  return {this, [this, held = holds_.insert(now() + kLongestHold)](void*) {
            holds_.erase(held);
            changed_.notify();
          }};
}

}  // namespace gangway::agent

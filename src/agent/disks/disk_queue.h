#pragma once

#include "base/async.h"

namespace gangway::agent {

// Decides how many bytes of bulk reads and writes one disk may have at once: enough to keep it
// busy, and no more. Each small request of a guest, and each of the twenty or so of a pause, waits
// behind them all. It goes by their latency, so it also gives way to other users of the disk.
// A state machine without I/O. See journal/disk-queue.md.
class DiskWindow {
 public:
  // At least two batches, so that the disk has one while the next is being handed to a thread.
  static constexpr size_t kLeast = 4 * kMiB, kMost = 32 * kMiB;

  size_t bytes() const { return bytes_; }
  // `was_full` says that other requests were waiting for room when this one ended.
  void after_request(size_t bytes, Duration took, bool was_full);

 private:
  size_t bytes_ = kLeast;
  std::optional<Duration> fastest_;  // of the large requests
};

// Admits a host's bulk reads and writes to its disks, in the order of arrival. Loop only.
class DiskQueue {
 public:
  // A pause that lasts longer is stuck, and must not stop other moves.
  static constexpr Duration kLongestHold = 1s;

  // Runs `request` in its turn. That returns how long the disk has taken.
  Task<> run(dev_t disk, size_t bytes, std::function<Task<Duration>()> request);
  // Admits nothing while the result lives, so that a guest's pause has the disks to itself.
  [[nodiscard]] std::shared_ptr<void> hold();

 private:
  struct Disk {
    DiskWindow window;
    Semaphore next;  // its holder is the first in line
    size_t waiting = 0;
    size_t bytes_under_way = 0;
  };

  Time held_until() const { return holds_.empty() ? Time::min() : *holds_.rbegin(); }

  std::map<dev_t, Disk> disks_;
  std::multiset<Time> holds_;
  CondVar changed_;
};

}  // namespace gangway::agent

#pragma once

#include <future>
#include <set>

#include "base/workers.h"

namespace gangway {

// Keeps every worker from its next job, until release().
class HeldWorkers {
 public:
  HeldWorkers() {
    const std::shared_future<void> released = release_.get_future();
    std::set<Worker*> held;
    for (Worker* next = nullptr; held.insert(next = Worker::for_transfer_of(kGiB)).second;) {
      next->post([released] { released.wait(); });
    }
  }
  void release() { release_ = {}; }

 private:
  std::promise<void> release_;
};

}  // namespace gangway

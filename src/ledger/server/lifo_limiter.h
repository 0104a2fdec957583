#pragma once

#include <memory>
#include <vector>

#include "base/async.h"

namespace gangway::ledger {

// Limits the number of concurrent calls to the store. Loop only.
//
// The newest waiter is served first. Hosts repeat a call that is slow. If the oldest were served
// first, every call would be slow, and most of the work would go into repeats.
class LifoLimiter {
 public:
  struct Release {
    void operator()(LifoLimiter* limiter) const;
  };
  using Permit = std::unique_ptr<LifoLimiter, Release>;

  LifoLimiter(size_t capacity, Duration max_wait) : free_(capacity), max_wait_(max_wait) {}
  Task<Permit> acquire();  // throws Error::kUnknown after the longest wait

 private:
  struct Waiter {
    bool admitted = false;
    CondVar called;
  };

  size_t free_;
  const Duration max_wait_;
  std::vector<Waiter*> waiting_;  // the newest last
};

}  // namespace gangway::ledger

#pragma once

#include <memory>
#include <vector>

#include "base/async.h"

namespace gangway::ledger {

// Limits the number of concurrent calls to the store. Loop only.
//
// The newest waiter is served first. Hosts repeat a call that is slow. If the oldest were served
// first, every call would be slow, and most of the work would go into repeats.
class Turnstile {
 public:
  struct Leave {
    void operator()(Turnstile* turnstile) const;
  };
  using Pass = std::unique_ptr<Turnstile, Leave>;

  Turnstile(size_t capacity, Duration longest_wait)
      : free_(capacity), longest_wait_(longest_wait) {}
  Task<Pass> enter();  // throws Error::kUnknown after the longest wait

 private:
  struct Waiter {
    bool admitted = false;
    Signal called;
  };

  size_t free_;
  const Duration longest_wait_;
  std::vector<Waiter*> waiting_;  // the newest last
};

}  // namespace gangway::ledger

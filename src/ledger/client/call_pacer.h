#pragma once

#include "base/async.h"

namespace gangway::ledger {

// What a call puts on its rack's uplink, headers included.
struct CallBytes {
  uint64_t out = 0;
  uint64_t in = 0;
};

// Keeps a host's calls to the ledger under its rack's cap. Loop only.
class CallPacer {
 public:
  using Release = std::function<void()>;

  virtual ~CallPacer() = default;
  // Waits until the uplink has room, and never throws. Call the result once the bytes have crossed.
  virtual Task<Release> acquire(CallBytes bytes) = 0;
  // Reports bytes that cross without a grant.
  virtual void charge(CallBytes bytes) = 0;
};

}  // namespace gangway::ledger

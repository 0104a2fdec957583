#pragma once

#include "base/async.h"

namespace gangway::ledger {

// What a call puts on its rack's uplink, headers included.
struct CallBytes {
  uint64_t out = 0;
  uint64_t in = 0;
};

// Who waits for a call. The later in this list, the sooner it goes.
enum class Urgent {
  kNo,
  kSoon,    // a move whose guest runs
  kYes,     // a paused guest, an election, or a dispute of the store
  kLeader,  // the rack's leader, which cannot wait for its own grants
};

// Keeps a host's calls to the ledger under its rack's cap. Loop only.
class CallPacer {
 public:
  struct Ask {
    Urgent urgent = Urgent::kNo;
    std::function<CallBytes()> cost;  // it changes when a connection is made or lost meanwhile
    uint64_t spare = 0;               // by how much the reply may be cut
    std::function<bool()> is_wanted = [] { return true; };
  };
  struct Grant {
    uint64_t cut = 0;  // by how much the reply must be cut
    // Unless it is 0, the request is larger than the grant. No more than so many of its bytes may
    // leave in any second, and none once the grant no longer holds.
    uint64_t pace = 0;
    std::function<bool()> holds = [] { return true; };
    // Call it once, with the bytes that have crossed.
    std::function<void(CallBytes)> release = [](CallBytes) {};
  };

  virtual ~CallPacer() = default;
  // Waits until the uplink has room, and never throws. Once the call is no longer wanted, it may
  // return without.
  virtual Task<Grant> acquire(Ask ask) = 0;
};

}  // namespace gangway::ledger

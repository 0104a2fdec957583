#pragma once

#include <map>

#include "ledger/server/lifo_limiter.h"

namespace gangway::ledger {

// Bounds how many calls each host has under way at this control host, and their rate. Most calls
// read the store even if they write nothing, so WriteShares alone would let a host slow it for all.
// It lives as long as the loop runs. Loop only.
class CallShares {
 public:
  // Each kind has its own share, so that a host's many calls of one kind never delay another.
  enum class Kind {
    kDecision,    // of a move, for which a guest may be paused
    kChange,      // any other of a guest's record
    kMembership,  // registrations, check-ins and elections
    kOther,
  };
  static constexpr size_t kAtOnce = 16;  // half of what Service lets all hosts change at once
  // A host may make four calls for each of its 2,048 domains without waiting.
  static constexpr int kBurstCalls = 8192;
  static constexpr Duration kCostOfCall = 5ms;

  // Waits for the host's turn. Throws Error::kUnknown if many of its calls are waiting already.
  Task<LifoLimiter::Permit> acquire(std::string host, Kind kind);
  // A large reply counts as many calls, since the loop has had to make it.
  void charge_reply(const std::string& host, Kind kind, size_t bytes);

 private:
  struct Share {
    LifoLimiter under_way{kAtOnce, 500ms};
    Time paid_until;
  };

  std::map<std::pair<std::string, Kind>, Share> shares_;
  Time next_warning_;
};

}  // namespace gangway::ledger

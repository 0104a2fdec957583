// How much of a rack's cap is kept for traffic that has no grant, and which caps are too low for
// that. Hosts, leaders and the coordinator rely on the same numbers. docs/cap.md explains them. All
// are bytes in any one second, each way.
#pragma once

#include <cstddef>
#include <cstdint>

namespace gangway::ledger {

constexpr uint64_t kHandshakeBytes = 3000;

// What one host may use for its calls to the ledger. An election with two handshakes fits in it.
constexpr uint64_t kHostShare = 12'000;
// For the leader's confirmations, its talk with the coordinator, and pings.
constexpr uint64_t kLeaderShare = 32'000;
// Every cap that is accepted leaves this much for grants.
constexpr uint64_t kLeastGranted = 80'000;

constexpr uint64_t reserve_for(size_t hosts) { return kLeaderShare + hosts * kHostShare; }

}  // namespace gangway::ledger

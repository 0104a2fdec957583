// Helpers for the ledger's orders and records about how much memory a pause reads.
#pragma once

#include "guest/tracking/memory_verifier.h"

namespace gangway::move {

constexpr const char* kAfterBrokenPromise = "an earlier move left a changed page unread";

// Why a move must read all memory in its pause, whatever the evidence.
guest::Doubt ordered_doubt(const proto::Gang& gang, const proto::OpenedMove& move);

proto::Verification describe(const guest::MemoryVerifier& verifier);
// Another host's description, cut to a size that fits in a record.
proto::Verification bounded(const proto::Verification& verification);

}  // namespace gangway::move

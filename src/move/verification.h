// Helpers for the ledger's orders and records about the checks of a moving guest's memory.
#pragma once

#include "guest/tracking/memory_verifier.h"

namespace gangway::move {

constexpr const char* kAfterBrokenPromise = "an earlier move left a changed page unread";

// Why a move must read all memory in its pause, whatever the evidence.
guest::Doubt ordered_doubt(const proto::Gang& gang, const proto::OpenedMove& move);

proto::Verification describe(const guest::MemoryVerifier& verifier);
// Another host's description, cut to a size that fits in a record.
proto::Verification bounded(const proto::Verification& verification);

// Reads all of a source's paused instance, and returns whether it has the root that was sent.
Task<bool> matches_root(guest::LocalGuest& instance, const proto::UncommittedMove& move);

}  // namespace gangway::move

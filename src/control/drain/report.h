#pragma once

#include "control/drain/safety.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Returns what the ledger alone knows of an open drain: its settings, and sums over its decided
// moves.
api::Drain summarise(const Records& records, const proto::DrainRecord& drain);

// The progress that was stored when it finished, and whether its places are still safe.
api::Drain final_progress(const ClusterView& cluster, const proto::DrainRecord& drain,
                          const SafetyEvidence& evidence);

api::Report make_report(const Records& records, api::Drain progress);

// Why a drain has given up: see StallClock::kLimit.
constexpr std::string_view kStalled = "the drain made no progress for 2 min";

}  // namespace gangway::control

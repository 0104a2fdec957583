#pragma once

#include "control/safety/safety.h"
#include "proto/api.pb.h"

namespace gangway::control {

// For two messages of one type that has only counts.
// What became of a decided move's pages, by all that the ledger has.
const proto::PageCounts& pages_of(const proto::MoveRecord& move);

void add_counts(google::protobuf::Message& sum, const google::protobuf::Message& more);

// Returns what the ledger alone knows of an open drain: its settings, and sums over its decided
// moves.
api::Drain summarise(const Records& records, const proto::DrainRecord& drain);

void judge_deadline(api::Drain& progress);  // by its times

// The progress that was stored when it finished, with the pauses that have been told since, and
// whether its places are still safe.
api::Drain final_progress(const ClusterView& cluster, const proto::DrainRecord& drain,
                          const SafetyEvidence& evidence);

// Whether a record of one of the drain's moves has changed since the `later` drain began.
bool has_news_since_start_of(const Records& records, const std::string& drain,
                             const std::string& later);

proto::MoveRecord as_reported(proto::MoveRecord move);  // every answer has a stored move so
api::Report make_report(const Records& records, api::Drain progress);

}  // namespace gangway::control

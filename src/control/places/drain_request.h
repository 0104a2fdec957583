#pragma once

#include "control/state/records.h"
#include "control/state/settings.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Checks an administrator's request, and makes the record of a new drain for it.
proto::DrainRecord draft_drain(const Records& records, const Settings& settings,
                               const api::DrainRequest& request);

// The open drain that already empties all of the draft's places, if there is one. Throws
// Error::kConflict if one empties only some of them.
const proto::DrainRecord* same_drain(const Records& records, const proto::DrainRecord& draft);

// Each throws an Error that says what would be accepted.
void check_cap(uint64_t bits_per_second);
void check_cpu(double cores);
void check_max_pause(uint64_t microseconds);
void check_max_slowdown(double share);
std::string checked_reason(const std::string& reason);  // as it may be stored and printed
void check_rack(const Records& records, const std::string& rack);
void check_place(const Records& records, const std::string& place);
void check_racks_are_whole(const Records& records, const proto::DrainRecord& drain);

// The same as draft_drain(), for one move of a trial.
proto::DrainRecord draft_trial(const Records& records, const Settings& settings,
                               const proto::DrainRecord::Trial& trial, Duration max_pause);
// Throws Error::kConflict if the request gives a setting in which the open drain differs.
void check_may_join(const proto::DrainRecord& open, const api::DrainRequest& request);

proto::DrainRecord outline_of(const api::DrainRequest& request);  // only what it names
// Throws Error::kCorrupt if an open drain of that rack or host has become unreadable.
void require_open_drains_of(const Records& records, const std::string& place);

// Throws Error::kConflict if too many drains and stagings are open.
void check_may_open_another(const Records& records);
// Gives a gang that is about to open the fingerprints of those that are open, or longer ones if it
// needs them. A host has a table of its guests' pages for each kind of fingerprint that is in use.
void share_fingerprints_with_open_gangs(const Records& records, proto::Gang& gang);

// Sets `deadline_seconds` to what is left until `deadline_unix_ms`, if the request has that.
void resolve_deadline(api::DrainRequest& request);

}  // namespace gangway::control

// Whether a drain of any kind has done what was asked, by the coordinator's answer about it. The
// exit status of every command that moves guests, and each step of a roll, come from here.
#pragma once

#include "proto/api.pb.h"

namespace gangway::ledger {

// Whether one of these guests should be at its destination. A return needs none that has stopped.
bool misses_a_guest(proto::DrainRecord::Kind kind,
                    const google::protobuf::RepeatedPtrField<api::Straggler>& gone);

// Why a guest is not as it was asked to be, or an empty text. It completes "the drain ...".
std::string why_guests_are_amiss(const api::Drain& drain);

// Whether no guest is amiss, and the places that it empties may be switched off now.
bool is_done(const api::Drain& drain);

// Whether the plan of such a drain foresees that.
bool would_be_done(proto::DrainRecord::Kind kind, const api::Plan& plan);

}  // namespace gangway::ledger

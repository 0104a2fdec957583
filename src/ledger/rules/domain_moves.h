// The rules for the record of a domain's move, as pure functions.
//
//   no record --OpenMove--> GuestRecord --commit or abort--> MoveRecord with a Verdict
//
// Outside a move libvirt is the only truth, and the ledger has nothing of the domain but its saved
// definition. In a move, the rules of guests.h and uncommitted.h apply. The verdict then waits for
// both ends, however long one of them is off, while the domain is free to move again.
#pragma once

#include "base/ids.h"
#include "ledger/rules/guests.h"

namespace gangway::ledger {

// ---- For a host.

enum class Verdict {
  kUnknown,  // the store has no record of the move for this host, so nothing may be concluded
  kOpen,
  kHandedOver,  // and not yet committed
  kWon,
  kWonShutOff,  // the host keeps the definition, but the move's instance there must never run
  kLost,
};

// `record` is the answer to a call that named the move.
Verdict verdict_of(const std::optional<proto::GuestRecord>& record, const std::string& host,
                   MoveId move);

// ---- For the ledger's service.

uint64_t move_named_by(const proto::ChangeGuest& change);  // 0 if none

struct DomainAnswer {
  Effect effect;
  std::optional<proto::GuestRecord> record;  // for the caller
};

// Carries out a host's change, or returns nothing if it is not about a domain. `guest` is the
// record of that name and `decided` the record of move_named_by(); each is null if there is none.
// Throws like apply().
std::optional<DomainAnswer> apply_to_domain(const proto::GuestRecord* guest,
                                            const proto::MoveRecord* decided,
                                            const proto::ChangeGuest& change,
                                            const RequestContext& in);

// If the effect decides a domain's move, this adds the verdict and removes the guest's record.
// Ledger::stage() calls it, so the coordinator can use the other rules as they are.
Effect with_verdict(Effect effect);
proto::GuestDefinition definition_for_verdict(const proto::GuestRecord& guest);

// ---- For the coordinator.

// Whether the source has got the domain back after it may have run at the destination, and no
// administrator has spoken since.
bool is_returned(const proto::MoveRecord& move);
bool is_award_due(const proto::Verdict& verdict);
// Whether the keeper certainly cannot start the domain, and will ask the ledger before it can. Only
// such a verdict may be changed.
bool is_keeper_fenced(const proto::Verdict& verdict);
// Whether the losers must keep what they have, since the keeper has no definition that it may
// start, or has the only other copy of local disks and has not been heard from.
bool awaits_keeper(const proto::MoveRecord& move);

// An administrator's word that this host keeps the domain. No instance of the move is resumed. Each
// other end must be off, or have a move file.
proto::MoveRecord awarded(proto::MoveRecord move, const std::string& keeper,
                          const proto::Verdict::Award& award);
// Lets a keeper that waits for a search start its domain.
proto::MoveRecord cleared(proto::MoveRecord move);

}  // namespace gangway::ledger

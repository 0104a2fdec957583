// What a control host does about hosts that have seen more than the store holds. docs/store.md has
// the reasons.
#pragma once

#include "ledger/server/ledger.h"
#include "net/identity.h"

namespace gangway::ledger {

// Checks the mark that came with a host's call, and keeps that host's DisputeRecord up to date. The
// call may be carried out only if this returns true. Throws Error::kUnknown.
//
// A dispute keeps its host from being called safe. So it ends only with a check-in, which a host
// sends once it has registered the guests that this store does not manage.
Task<bool> check_mark(Ledger& ledger, const net::Identity& caller, const proto::StoreMark& mark,
                      bool is_check_in);

// A host without a mark cannot tell a wrong store. So it is told nothing of its guests and images
// while the store is on probation. Throws Error::kUnknown.
void check_may_direct(const Ledger& ledger, const proto::StoreMark& mark);

// What goes back with the reply to that call. It is taken after the reply has been worked out.
proto::StoreStamp stamp_for(const Ledger& ledger, const std::string& caller,
                            const proto::StoreMark& mark);

// Whether a supervisor has started the store from a backup, and nobody has accepted it since.
bool is_restored(const Ledger& ledger);

// The store may lack what happened just before this revision, at which it was last restored or
// accepted. 0 if it never was.
Revision lost_until(const Ledger& ledger);

// Whether the store is restored, or so many hosts dispute it that it must be the wrong one. Hosts
// that cannot tell are then given no mark and no guest to restart, and those without a mark are not
// answered at all.
bool is_disputed(const Ledger& ledger);

// Whether the mark is of a store whose loss no administrator has accepted yet.
bool is_of_new_loss(const Ledger& ledger, const proto::StoreMark& mark);
// The hosts of this cluster that dispute the store with such a mark. This leaves out the hosts that
// were off during an acceptance, and those that have only just been brought from another cluster.
std::set<std::string> witnesses_of_loss(const Ledger& ledger);
// Whether the store is restored, or has two such witnesses. Any of its records may then be false.
bool has_lost_decisions(const Ledger& ledger);

// Whether this control host has only just found a store with guests in it, or found it again, so
// that hosts have not had the time to dispute it. So soon, a host without a mark is given none, no
// guest is restarted, no domain's move is decided and nothing is called safe.
bool is_on_probation(const Ledger& ledger);

// Throws Error::kUnknown unless the store may decide a domain's move between these hosts, or show
// its verdict. A false one would resume, start or undefine the domain.
void check_may_decide(const Ledger& ledger, const std::vector<std::string>& ends);

}  // namespace gangway::ledger

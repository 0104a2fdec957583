// What can be said of one host's roster, or done to it, by the records alone. See rosters.h.
#pragma once

#include "control/fleet/listing.h"
#include "control/state/records.h"

namespace gangway::control {

// Whether the move has ended with its domain shut off, although that was running.
bool has_left_down(const proto::MoveRecord& move);

namespace roster {

using Domain = proto::Roster::Domain;
using Domains = google::protobuf::RepeatedPtrField<Domain>;

Domain entry_for(const proto::GuestDefinition& guest);
// Nobody misses a test domain, and one whose definition alone moves was not running.
bool would_be_missed(const proto::GuestDefinition& guest);

void erase_if(Domains& domains, const auto& test) {
  domains.erase(std::remove_if(domains.begin(), domains.end(), test), domains.end());
}
void erase(Domains& domains, const std::string& uuid);
void add_loss(proto::Roster& roster, Domain domain, etcd::Revision revision);
void add_loss_by(const proto::MoveRecord& move, proto::Roster& roster, etcd::Revision revision);
// Call it before `active` replaces the roster's.
void note_stops(const Listing& listing, const Domains& active, proto::Roster& roster);

// What a new coordinator must find in the store. A domain that moves has a record of its own.
Names essence_of(const Records& records, const proto::Roster& roster);

// Whether `active` has all that the host ran when it was last heard from.
bool is_complete(const proto::Roster& roster);
// Marks all that the roster has as from before a gap in the store's history, in which any domain
// may have come to that host, or left it.
void outdate(proto::Roster& roster);

std::string describe_loss(const Domain& lost, const std::string& host);
std::string describe_doubt(const std::string& unaccounted_host);  // it follows that text

// Adds what the store has learnt since the roster was written: the results of those of these moves
// that are later, and any gap. So a drain need not write two rosters for each move.
proto::Roster brought_up_to_date(const Records& records, const std::string& host,
                                 proto::Roster roster, const Names& moves);

}  // namespace roster
}  // namespace gangway::control

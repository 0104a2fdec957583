#pragma once

#include <functional>

#include "proto/ledger.pb.h"

// Whose pages a host may fetch from its neighbours. Each fetch also needs a source's ticket.
namespace gangway::ledger {

// The tenants with which a guest shares pages, as page::Fingerprinter is given them.
std::string dedup_domain_of(const proto::GuestDefinition& guest);

// Lists the hosts to which that drain has `holder` send the guest's image. `key_of` gives a host's
// ticket key.
void list_off_rack_copies(const proto::GuestRecord& guest, const std::string& drain,
                          const std::string& holder,
                          const std::function<std::string(const std::string&)>& key_of,
                          proto::HostAssignments& into);

// Lets `host` fetch pages of the guest's tenant, if the gang is moving or has moved the guest to
// it, or is sending it a replica of the guest's image. The host is then a destination of that gang.
void permit_fetches(const proto::GuestRecord& guest, const std::string& gang,
                    proto::GangAccess::Host& host);

// Whether a move has been aborted, and its source has not reported its end yet. Replies may then
// be on their way, and their bases may be on a neighbour of the destination.
bool is_winding_down(const proto::MoveRecord& move);
// Lets the destination of such a move go on fetching.
void permit_fetches(const proto::GuestDefinition& guest, const proto::MoveRecord& move,
                    const std::string& gang, proto::GangAccess::Host& host);

// Lets `host` fetch pages of the tenants whose guests are staged on it.
void permit_fetches(const proto::Staging& staging, proto::GangAccess::Host& host);

}  // namespace gangway::ledger

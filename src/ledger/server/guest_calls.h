// The Service's answers to calls about one guest. It has checked the caller's mark. Loop only.
#pragma once

#include "ledger/server/ledger.h"
#include "net/router.h"

namespace gangway::ledger {

// Reads what the rules need, and writes the Effect that they return.
Task<proto::GuestReply> change_guest(Ledger& ledger, const proto::ChangeGuest& request,
                                     const net::Identity& caller);
Task<proto::Done> record_stats(Ledger& ledger, const proto::ReportMoveStats& request,
                               const net::Identity& caller);
Task<proto::SavedDomain> saved_domain(Ledger& ledger, const proto::GetSavedDomain& request,
                                      const net::Identity& caller);

void check_size(const google::protobuf::MessageLite& request);  // of one that is to be stored
// Leaves of a record what this host needs, and may know. Any host may ask where a guest is, as a
// former owner must. It is told nothing else.
void show_to(const std::string& host, proto::GuestRecord& record,
             const proto::ChangeGuest& request = {});
Task<proto::Notices> store_notices(Ledger& ledger, const proto::Notices& request,
                                   const net::Identity& caller);

}  // namespace gangway::ledger

// What the Settler does about a domain's local disks: see disks/custody.h. Without any, these do
// nothing. Loop only.
#pragma once

#include "agent/domains/settler.h"

namespace gangway::agent {

// Empty if this host has its copy of each.
Task<std::string> why_disks_are_missing(DomainParts& parts, MoveId move,
                                        proto::LibvirtDomain domain);

// For a source that has won, and where the domain is down. Empty unless the other end may have
// better disks, and an administrator must choose.
Task<std::string> doubt_about_own_disks(DomainParts& parts, MoveId move, proto::MoveFile file,
                                        proto::Verdict verdict, bool is_returned, bool is_defined);

// For a destination. A torn copy is of no use to anybody.
Task<bool> are_disks_torn(DomainParts& parts, MoveId move, proto::LibvirtDomain domain);
// Before it reports that the guest never ran, after which the source's disks change again.
Task<> take_disks_names_back(DomainParts& parts, MoveId move, proto::LibvirtDomain domain);
// Lets others start the domain before its move is committed. If that fails, they wait for that.
Task<> permit_starts(DomainParts& parts, MoveId move, proto::LibvirtDomain domain);

// For a destination that `gangway vm settle` may give a transient domain, which is then defined
// from the store's XML. That needs its disks under their names, and the right to use the files that
// its move has brought. The second lasts while the result lives.
Task<> lend_names_for_award(DomainParts& parts, MoveId move, proto::LibvirtDomain domain);
Task<std::shared_ptr<void>> allow_brought_files(DomainParts& parts, MoveId move,
                                                proto::LibvirtDomain domain);

// For the move's winner. If it throws, `gangway vm list` shows why.
Task<> claim_disks(DomainParts& parts, MoveId move, proto::LibvirtDomain domain, bool must_be_here);
// For a source whose check has found that, after the commit.
Task<> report_differing_disks(DomainParts& parts, std::string guest, MoveId move, uint64_t pages);
// For a loser, with the verdict as the ledger has shown it.
Task<> give_up_disks(DomainParts& parts, proto::MoveFile file, proto::GuestRecord record);

}  // namespace gangway::agent

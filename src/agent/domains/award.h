// A keeper's part in `gangway vm settle`: see proto::Verdict::Award. Loop only.
#pragma once

#include "agent/domains/settler.h"

namespace gangway::agent {

// For a keeper that has no move file. It writes one, so that the domain cannot be started until
// the Settler has carried out its award, or ended its wait.
Task<> fence_for_award(DomainParts& parts, proto::GuestRecord record);

// Returns the ledger's answer to the report that it is done. It is safe to repeat.
Task<std::optional<proto::GuestRecord>> carry_out_award(DomainParts& parts, proto::MoveFile file,
                                                        proto::Verdict::Award award);

// For a domain that was returned to this host: what an administrator must say before it may start.
// Empty if it has no disk that could be out of date.
Task<std::string> doubt_about_disks(DomainParts& parts, proto::GuestDefinition domain);

}  // namespace gangway::agent

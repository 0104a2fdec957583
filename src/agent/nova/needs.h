// What one of Nova's instances needs of a destination, as pure functions. Two needs are added to
// those of libvirt/checks/needs.h:
//
//   driver              Gangway's driver runs in its nova-compute
//   isolation PROJECT   it isolates that project too
#pragma once

#include "nova/settings.h"
#include "proto/ledger.pb.h"

namespace gangway::agent {

// Changes a description of libvirt's, if it is of one of Nova's instances. Nova makes the files,
// volumes and networks of an instance only as it prepares a migration, so a plan cannot ask for
// them. The move itself checks them all.
void describe_for_nova(proto::GuestDefinition& guest, const nova::HostSettings& settings,
                       bool has_driver);

// As DomainHost::check_needs(), or nothing for a need of another kind. `settings` may be null.
std::optional<std::string> why_unmet_for_nova(const std::string& need,
                                              const nova::HostSettings* settings, bool has_driver);

}  // namespace gangway::agent

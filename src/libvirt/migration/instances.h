// The three ways in which a daemon comes by a Domain. `directory` is the instance's. Any thread may
// call. The calls block, and throw Error.
#pragma once

#include "libvirt/migration/domain.h"

namespace gangway::libvirt {

// Takes up the process that libvirt has for this domain now, and notes it. It needs no answer from
// libvirtd, so it also works in the middle of a migration.
std::unique_ptr<Domain> attach_instance(const guest::Settings& settings,
                                        const proto::GuestDefinition& definition,
                                        const Path& directory);
// Starts an empty instance for a move.
std::unique_ptr<Domain> receive_instance(const guest::Settings& settings,
                                         const proto::GuestDefinition& definition,
                                         const Path& directory, std::string_view offer);
// As guest::adopt().
std::unique_ptr<Domain> adopt_instance(const guest::Settings& settings,
                                       const proto::GuestDefinition& definition,
                                       const Path& directory);

// As DomainHost::State::is_held. It does not ask libvirtd.
bool is_instance_held(const proto::LibvirtDomain& domain, const Path& directory);

}  // namespace gangway::libvirt

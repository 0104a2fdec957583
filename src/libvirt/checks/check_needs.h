#pragma once

#include "disks/directories.h"
#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// As DomainHost::check_needs(). Storage that hangs holds up the first call that needs it. After
// that, and until it answers, only the needs that lie on that storage are unmet.
std::vector<std::string> check_needs(Connection& connection, const std::vector<std::string>& needs,
                                     const Allowed& allowed,
                                     const disks::Directories& directories = {});

}  // namespace gangway::libvirt

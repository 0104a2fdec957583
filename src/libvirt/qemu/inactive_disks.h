#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// Makes QEMU take up the disks of a domain that stays paused after a migration, at either end. It
// would do so only when the guest runs. Until then, a QEMU older than 10 crashes at a resize or a
// save. For the work of a Connection's call, and only for the one instance that may run.
void activate_disks(const DomainHandle& domain);
// Whether it is such a QEMU, and has yet to take them up. It changes nothing.
bool has_inactive_disks(const DomainHandle& domain);
// Whether QEMU has saved the guest for a migration of others, and it has not run since.
bool is_left_by_migration(virDomainPtr domain);

}  // namespace gangway::libvirt

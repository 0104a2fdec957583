// Says which domains libvirt has, as the calls of DomainHost do. They never wait for an arriving
// domain, and are for the work of a Connection's call.
#pragma once

#include "guest/domain_host.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

guest::DomainHost::Motion motion_of(const DomainHandle& domain);
std::vector<guest::DomainHost::Listed> list(virConnectPtr connection);
enum class Wanted { kActive, kShutOff };
std::optional<guest::DomainHost::Description> describe(virConnectPtr connection,
                                                       const std::string& uuid,
                                                       const std::string& own_host,
                                                       const disks::Directories& directories,
                                                       Wanted wanted = Wanted::kActive);

}  // namespace gangway::libvirt

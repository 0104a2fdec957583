// The test domain of `gangway doctor --trial`, for the work of a Connection's call. These throw
// Error.
#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

void write_trial_firmware();  // both hosts need it
// The domain is transient, has no disk and no network, and shares pages with nobody.
void start_trial_domain(virConnectPtr connection, const std::string& name, bool kvm);
// Removes the firmware, and ends each domain that runs it. No name can make it end another.
void remove_trial_domains(virConnectPtr connection, const std::vector<std::string>& uuids);

}  // namespace gangway::libvirt

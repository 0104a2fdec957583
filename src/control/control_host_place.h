#pragma once

#include "control/records.h"

namespace gangway::control {

// Whether that control host, or member of the store, goes down with these racks and hosts.
bool is_control_host_in(const Records& records, const Names& racks, const Names& hosts,
                        const std::string& name, const std::string& address);

}  // namespace gangway::control

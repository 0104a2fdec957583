// The three roles of gangwayd. Each function builds the parts of its role, and runs until the
// process ends.
#pragma once

#include "base/async.h"
#include "daemon/config.h"

namespace gangway::daemon {

Task<> run_guest_host(const Config& config, const GuestHostConfig& host);
// Ends the process: see agent::leave().
Task<> leave_cluster(const Config& config, const GuestHostConfig& host);
Task<> run_control_host(const Config& config, const ControlHostConfig& host);
Task<> run_store(const Config& config, const ControlHostConfig& host,
                 std::vector<std::string> abandon);
// Ends the process: see etcd::Removal.
Task<> remove_from_store(const Config& config, const ControlHostConfig& host, std::string name);
// Ends the process, if it has been started only to resume a guest, or to hold a page cache, for a
// daemon that has died.
void stand_in_if_asked(std::span<char*> words);

}  // namespace gangway::daemon

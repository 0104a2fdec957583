#pragma once

#include <string>

namespace gangway::guest::libvirt {

// Whether libvirt's log of the domain of that name says that its last run was shut down or
// destroyed. That log is not synced, so a loss of power may have cut it short. It blocks.
bool is_logged_as_stopped(const std::string& name);

}  // namespace gangway::guest::libvirt

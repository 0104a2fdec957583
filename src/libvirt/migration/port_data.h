#pragma once

#include <string>

namespace gangway::libvirt {

// Returns the cookie for the destination's Finish, which carries the data that a controller keeps
// with each of the domain's Open vSwitch ports. It is empty if there is none. `begun_cookie` is
// that of Begin. It blocks for a bounded time. As libvirt does, it only warns if Open vSwitch
// fails.
std::string cookie_with_port_data(const std::string& name, std::string_view begun_cookie);

}  // namespace gangway::libvirt

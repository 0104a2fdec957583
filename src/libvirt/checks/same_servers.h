// The needs that keep a domain from a host at which its disk on the network would be another's.
//
//   server MARK,... NAME     that name leads to a server with one of those marks (servers.h)
//   cluster MARK,... PATH    so does that configuration file of Ceph
//
// The calls block.
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

std::set<std::string> server_needs_of(pugi::xml_node domain);

// As Needs::why_unmet().
std::string why_server_differs(const std::string& need, const Allowed& allowed);

}  // namespace gangway::libvirt

// A move reads and writes a domain's firmware variables as root, so it follows no link that another
// user has made. This foretells that, at the source as an obstacle, and elsewhere as a need:
//
//   variables PATH   no such link is on the way to that file
//
// The calls block, and return an empty text if all is well.
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

std::string why_variables_are_out_of_reach(const Path& path);
// For a running domain of this host, which reads only a file that it does not share.
std::string why_own_variables_are_out_of_reach(pugi::xml_node domain);
std::string why_no_variables(const Path& path, const Allowed& allowed);  // as Needs::why_unmet()

}  // namespace gangway::libvirt

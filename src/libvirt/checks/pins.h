// The cores and NUMA nodes that a domain names. libvirt does not start it on a host without them.
// They are two more needs (needs.h), whose LIST is as in the XML, such as "0-3,8":
//
//   cores LIST    a thread can be pinned to those cores
//   nodes LIST    the host has memory on each of those nodes
#pragma once

#include <pugixml.hpp>
#include <set>
#include <string>

#include "base/file.h"

namespace gangway::libvirt {

std::set<std::string> pin_needs_of(pugi::xml_node domain);

// As Needs::why_unmet(). They read the host's files under `root`.
std::string why_no_cores(const std::string& list, const Path& root = "/");
std::string why_no_nodes(const std::string& list, const Path& root = "/");

}  // namespace gangway::libvirt

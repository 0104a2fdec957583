// Finds out which server this host would reach for a disk on the network. The XML does not say: a
// name, or a configuration file of Ceph, may lead elsewhere on another host. The calls block.
#pragma once

#include <pugixml.hpp>
#include <set>

#include "base/file.h"

namespace gangway::libvirt {

// Its addresses, and a Ceph cluster's fsid. Two hosts reach the same server if they have one of
// these marks in common. There are none if the name or the file leads nowhere.
using ServerMarks = std::set<std::string>;
ServerMarks marks_of_name(const std::string& name);
ServerMarks marks_of_ceph_config(std::string_view text);

// Whether that <source> of a disk or a pool has a <host>, and each of them is this host.
bool is_served_by_own_host(pugi::xml_node source);
// The obstacle of a <domain> that has such a disk, or empty.
std::string why_server_stays(pugi::xml_node domain);

}  // namespace gangway::libvirt

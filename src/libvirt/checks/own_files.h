// The files in libvirt's own directories that a domain may make for itself without an entry in
// guests.allow: its firmware variables, its consoles' logs, and the sockets on which it listens.
// neighbours.h sees that no other domain has them. It does no I/O.
#pragma once

#include <pugixml.hpp>
#include <vector>

#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {

inline constexpr char kLogDirectory[] = "/var/log/libvirt/qemu";

std::vector<pugi::xpath_node> own_files_of(pugi::xml_node domain);  // each has a path as its text
bool may_be_own_file(const Path& path);                             // of some domain

}  // namespace gangway::libvirt

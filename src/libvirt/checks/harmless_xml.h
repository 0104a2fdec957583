// The parts of a domain's XML that reach nothing of its host but the paths in them. The lists were
// made from the schema of libvirt 12.8, and whatever they lack is unknown. It does no I/O.
#pragma once

#include <pugixml.hpp>
#include <set>
#include <string>

namespace gangway::libvirt {

// An access "use ..." (access.h) for each other element, attribute and value.
std::set<std::string> unknown_parts_of(pugi::xml_node domain);

}  // namespace gangway::libvirt

// Lets a definition follow the disks of its running domain. A snapshot or a pivot moves a disk to
// another file, and libvirt then changes the definition too, but only if there is one. A domain
// that has just arrived has none, and the one that it is about to get is from before its move.
#pragma once

#include <pugixml.hpp>

#include "proto/domains.pb.h"

namespace gangway::guest::libvirt {

// Sets `other_disks`. Both nodes are a <domain>.
void note_other_disks(pugi::xml_node live, pugi::xml_node next, proto::SavedDomain& saved);

// Returns `xml`, which is that of `saved`, with the disks that `live_xml` has by now.
std::string with_moved_disks(const std::string& xml, const proto::SavedDomain& saved,
                             std::string_view live_xml);

// The same for a definition that exists, and that others may have edited. A disk follows only if it
// is where `written` has it, or is a backing file of the running disk.
std::string with_missed_disks(const std::string& defined, std::string_view written,
                              proto::SavedDomain saved, std::string_view live_xml);

}  // namespace gangway::guest::libvirt

// Says whether QEMU's user can enter the folders of a local file that a move brings. libvirt gives
// that user the file, but none of its folders. It defines:
//
//   enter USER OWNERS FOLDER   that user can enter FOLDER and each folder above it. USER is `qemu`
//                              for the host's usual one, or else a label. OWNERS has ID:ID:MODE for
//                              each, from the innermost. A move makes a missing folder with those
//
// The calls block, and are for the work of a Connection's call.
#pragma once

#include <pugixml.hpp>
#include <set>

#include "disks/directories.h"
#include "libvirt/connection/connection.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

// For the local files that `domain` lists, as far as this host meets those needs itself. `xml` is
// its <domain>.
void add_folder_needs(virConnectPtr connection, pugi::xml_node xml, proto::LibvirtDomain& domain);

// It completes "the host ...", or is empty. Throws Error::kUnknown if it cannot look.
std::string why_cannot_enter(virConnectPtr connection, const std::string& need,
                             const disks::Directories& directories);

}  // namespace gangway::libvirt

// Decides which of a domain's files on its host's own disks move with it. This is the only place
// that does. Any other local file keeps its usual needs, which no other host meets. It defines:
//
//   carried USE BYTES IDENTITY/SAMPLE PATH   the host has that file, or a true copy if USE is
//                                            `read`, or else the place and the room for it. If USE
//                                            is `write`, the domain's mark stands for SAMPLE
//
// The calls block, throw Error, and are for the work of a Connection's call.
#pragma once

#include "disks/directories.h"
#include "libvirt/checks/access.h"
#include "libvirt/storage/qcow2.h"

namespace gangway::libvirt {

// For the refusal of any other.
constexpr char kWhichDisksMove[] =
    " (a local disk moves only if it is a file in guests.disk_directories, and no manager but "
    "Nova has its domain)";

// Lists them in `domain`, and replaces their needs. Each node is a <domain>: `running` is null if
// it is shut off, and `next` if it has no definition.
void offer_local_files(virConnectPtr connection, pugi::xml_node running, pugi::xml_node next,
                       const disks::Directories& directories, const std::string& own_host,
                       proto::LibvirtDomain& domain);

// These two complete "the host ...", or are empty.
std::string why_not_carried(virConnectPtr connection, const std::string& need,
                            const disks::Directories& directories, const Allowed& allowed);
// For a file that is to be made. The domain with that UUID may name it, if there is one.
std::string why_no_place(virConnectPtr connection, const Path& path,
                         const disks::Directories& directories, const std::string& uuid);
bool may_be_in_use(virConnectPtr connection, const Path& path);  // by any domain

// For a definition from another host, whose images that host has written too. Throws
// Error::kCorrupt if a header leads to a file that the domain may not read. Returns those of the
// disks that the move has hidden, by where they are.
using Headers = std::vector<std::pair<Path, Qcow2Header>>;
Headers check_headers(virConnectPtr connection, pugi::xml_node definition, uint64_t move,
                      const proto::LibvirtDomain& domain, const Allowed& allowed);
// A running guest's rounds go on after that. Throws Error::kCorrupt. It asks no libvirtd.
void check_same_headers(const Headers& checked);

}  // namespace gangway::libvirt

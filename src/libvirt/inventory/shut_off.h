// What differs in the move of a domain that is shut off: no QEMU has its disks open, or carries its
// firmware variables and its TPM. The calls block, throw Error, and are for the work of a
// Connection's call.
#pragma once

#include "libvirt/checks/access.h"
#include "proto/definitions.pb.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

// Throws Error::kConflict unless the domain is shut off, and has no managed save.
proto::DomainFiles read_domain_files(virConnectPtr connection, const std::string& uuid);

// Writes the files and the definition, with its checkpoints and its autostart, and syncs them.
// Another host has written them all, so they are checked first. It overwrites nothing.
void define_shut_off(virConnectPtr connection, const proto::LibvirtDomain& domain,
                     const proto::SavedDomain& saved, const proto::DomainFiles& files,
                     const Allowed& allowed);

}  // namespace gangway::libvirt

// The copies that a host keeps, under /var/lib/libvirt/gangway/UUID, of what a move removes from
// it. The calls block, sync what they write, and throw Error. Those with a handle or a connection
// are for the work of a Connection's call.
#pragma once

#include "base/file.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

Path managed_save_of(const DomainHandle& domain);  // there may be no such file

// Copies the definition with its checkpoints, its snapshots and its TPM's state, and sets its
// managed save aside. Returns where they are.
std::string keep_copy(const DomainHandle& domain);
std::string prepare_to_undefine(const DomainHandle& domain);  // as DomainHost's

// ---- A host's own definition, which `replace-definitions` lets an arrival displace

std::string displace(const DomainHandle& domain);  // undefines it, and returns as keep_copy()
std::vector<std::string> find_displaced();         // their UUIDs
// For a domain that has arrived, before its move commits. A transient one gets that definition, as
// after `virsh migrate`.
void adopt_displaced(virConnectPtr connection, const std::string& uuid,
                     void (*park_autostart)(const std::string& name));
// As DomainHost's.
void restore_displaced(virConnectPtr connection, const std::string& uuid);

}  // namespace gangway::libvirt

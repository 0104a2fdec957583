// Changes what libvirt keeps of a domain on its host's disk, and syncs each change. The calls
// block, and all but the first are for the work of a Connection's call.
#pragma once

#include "guest/domain_host.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

guest::DomainHost::Stamp stamp_of(const std::string& name);

bool is_defined(const DomainHandle& domain);
bool has_autostart(const DomainHandle& domain);
void set_autostart(const DomainHandle& domain, bool autostart);  // unless it is transient

// `xml` has been checked. Throws Error::kNoRoom if the disk is too full.
void define(virConnectPtr connection, const std::string& xml);

// Copies the definition with its checkpoints, its snapshots and its TPM's state, and sets its
// managed save aside. Returns where they are.
std::string keep_copy(const DomainHandle& domain);
std::string prepare_to_undefine(const DomainHandle& domain);  // as DomainHost's
// It keeps no copy. `domain` is null if libvirt has just undefined it, which is then synced.
void undefine(const DomainHandle& domain);

}  // namespace gangway::libvirt

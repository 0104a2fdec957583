// Changes what libvirt keeps of a domain on its host's disk, and syncs each change. The calls
// block, and all but the first three are for the work of a Connection's call.
#pragma once

#include "guest/domain_host.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

uint64_t stamp_of_file(const Path& file);  // 0 if there is none
guest::DomainHost::Stamp stamp_of(const std::string& name);
proto::BootDisks boot_disks_of(const std::string& name);  // empty if it is not defined

bool is_defined(const DomainHandle& domain);
bool has_autostart(const DomainHandle& domain);
void set_autostart(const DomainHandle& domain, bool autostart);  // unless it is transient

// For `virsh autostart --once`. The last takes none away.
bool has_autostart_once(const DomainHandle& domain);
void give_autostart_once(const DomainHandle& domain, bool once);

// `xml` has been checked. Throws Error::kNoRoom if the disk is too full.
void define(virConnectPtr connection, const std::string& xml);

// The same for a domain that arrives. Throws Error::kNoRoom, with the domain defined, if this
// libvirt gives it another file of variables than its source's would.
void define_with_its_variables(virConnectPtr connection, const std::string& xml);

// It keeps no copy. `domain` is null if libvirt has just undefined it, which is then synced.
void undefine(const DomainHandle& domain);

}  // namespace gangway::libvirt

// What libvirt keeps of a domain on its host's disk: its definition, its autostart, its checkpoints
// and its managed save. The calls block. Those with a handle are for the work of a Connection's
// call.
#pragma once

#include "guest/domain_host.h"
#include "guest/libvirt/connection.h"

namespace gangway::guest::libvirt {

// As the calls of DomainHost.
DomainHost::Stamps stamps_of(const std::string& name);
uint64_t activity();

bool has_autostart(const DomainHandle& domain);
void sync_definitions();  // libvirt syncs what it writes, but not what it removes

// Returns false, and adds nothing, if they are too many for the store.
bool pack_checkpoints(const DomainHandle& domain, proto::SavedDomain& saved);
void note_snapshots(const DomainHandle& domain, proto::LibvirtDomain& described);

std::string prepare_to_undefine(const DomainHandle& domain,
                                const std::string& uuid);  // as DomainHost's

// The one place where Gangway replaces or removes a definition: see DomainHost::define(). `xml` has
// been checked, and is empty if the domain is to have no definition.
std::string replace_definition(virConnectPtr connection, const std::string& uuid,
                               const std::string& xml, const proto::SavedDomain& saved);
bool complete_definition(virConnectPtr connection, const std::string& uuid,
                         const proto::SavedDomain& saved,
                         bool may_be_own);  // as DomainHost::complete()

// If libvirt cannot write a running domain's first definition, it forgets that domain. This throws
// Error::kNoRoom if the disk would be too full for that.
void require_room_to_define(size_t xml_bytes);

}  // namespace gangway::guest::libvirt

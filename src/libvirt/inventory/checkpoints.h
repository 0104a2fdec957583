// Takes a domain's checkpoints along, which its incremental backups need. The calls with a handle
// are for the work of a Connection's call.
#pragma once

#include "libvirt/connection/connection.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

inline constexpr char kCheckpoints[] = "/var/lib/libvirt/qemu/checkpoint";

using Checkpoint = std::unique_ptr<virDomainCheckpoint, int (*)(virDomainCheckpointPtr)>;
std::vector<Checkpoint> checkpoints_of(const DomainHandle& domain);  // parents first

// Returns false, and adds nothing, if they are too many for the store.
bool pack_checkpoints(const DomainHandle& domain, proto::SavedDomain& saved);
// The XML of each. Another host has written them, so this may throw Error::kCorrupt.
std::vector<std::string> unpack_checkpoints(const proto::SavedDomain& saved);
void add_checkpoints(const DomainHandle& domain,
                     const proto::SavedDomain& saved);  // and syncs them

}  // namespace gangway::libvirt

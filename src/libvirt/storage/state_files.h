// Reads and writes the firmware variables and the TPM's state of a domain that no QEMU carries them
// for. `domain` is a <domain>. The calls block, and throw Error.
#pragma once

#include "libvirt/storage/belongings.h"
#include "proto/definitions.pb.h"

namespace gangway::libvirt {

inline constexpr size_t kMaxStateBytes = 64 * kMiB;  // of one file: an Arm guest's variables

// Whether it is on this host's own disk, in libvirt's own place. No other file is sent, since the
// destination writes it as root.
bool can_be_sent(pugi::xml_node domain, const Belonging& item);

proto::DomainFiles read_state_files(pugi::xml_node domain);  // those that can be sent
// Syncs them, and overwrites nothing. Another host may have written `files`.
void write_state_files(pugi::xml_node domain, const proto::DomainFiles& files);

}  // namespace gangway::libvirt

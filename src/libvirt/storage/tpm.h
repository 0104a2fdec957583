// Keeps libvirt from deleting the state of an emulated TPM, which has the keys to a guest's disks.
//
// libvirt deletes it when a transient domain ends, or fails to start. Every domain that Gangway
// receives is transient until it has been defined. And libvirt 9.0 deletes it after a
// cancelled migration whatever the XML says, so no arriving copy may have the real guest's state.
//
// `domain` is a <domain>. The calls that take one block.
#pragma once

#include <pugixml.hpp>
#include <string>

#include "base/file.h"

namespace gangway::libvirt {

inline constexpr char kTpms[] = "/var/lib/libvirt/swtpm";

// That XML, for a domain whose TPM's state outlasts it.
std::string with_lasting_tpm(const std::string& xml);

bool has_emulated_tpm(pugi::xml_node domain);
// Whether `domain` has used a TPM of another version than `running` has. Each has its own state.
bool has_state_of_other_version(pugi::xml_node domain, pugi::xml_node running);
Path state_of_tpm(pugi::xml_node domain);  // a directory or a file, if it has a TPM
// Writes its files to their disk again, and syncs them and the directory above; swtpm may not.
void sync_tree(const Path& state);
// The storage_identity() of its TPM's state on this host. Empty if there is none.
std::string identity_of_tpm(pugi::xml_node domain);

inline constexpr char kSharedTpm[] =
    "its TPM's state is on shared storage, where libvirt would delete it if the move were aborted; "
    "stop it, and start it on another host";
std::string why_tpm_is_unmovable(pugi::xml_node domain);  // empty, or that, or that it may be so

}  // namespace gangway::libvirt

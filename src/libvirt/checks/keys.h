// Compares the secrets that encrypt a domain's TPM and disks, for those that no QEMU has open. Two
// hosts may have other values under one UUID. The calls block, and are for the work of a
// Connection's call. They define one more need:
//
//   key PRINT NAME    the secret of that UUID or usage has a value with that fingerprint
//
// Other hosts see a need. So a fingerprint is short, salted, and slow to compute.
#pragma once

#include <pugixml.hpp>
#include <set>

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// Each is a <domain> of this host, and `running` may be null. A secret that has no value here gives
// no need. It throws for one that is private and in no file, such as an ephemeral one.
std::set<std::string> key_needs_of(virConnectPtr connection, pugi::xml_node definition,
                                   pugi::xml_node running);

// As Needs::why_unmet().
std::string why_key_differs(virConnectPtr connection, const std::string& print,
                            const std::string& name);

}  // namespace gangway::libvirt

// Reads a domain's XML. It does no I/O, and any thread may call.
#pragma once

#include "libvirt/connection/xml.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

// All that the XML of an active domain says of it as a guest, but for its name and its needs.
proto::GuestDefinition read_definition(pugi::xml_node domain);
// Those of its obstacles that also count in the XML of a next boot. Empty if there is none.
std::string why_data_stays(pugi::xml_node domain);

// Gangway's element, as virDomainSetMetadata() takes it, with these labels changed. Throws
// Error::kInvalid if they would make no sense.
std::string relabelled(pugi::xml_node domain, const proto::LabelDomain& labels);

}  // namespace gangway::libvirt

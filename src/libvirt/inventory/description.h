// Reads a domain's XML. It does no I/O, and any thread may call.
#pragma once

#include "libvirt/connection/xml.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

// The namespace of Gangway's element in a domain's metadata:
//   <gangway:guest xmlns:gangway="urn:gangway:guest" tenant="t" isolated="true" group="g"/>
inline constexpr char kMetadataUri[] = "urn:gangway:guest";

// All that the XML of an active domain says of it as a guest, but for its name and its needs.
proto::GuestDefinition read_definition(pugi::xml_node domain);

// Gangway's element, as virDomainSetMetadata() takes it, with these labels changed.
std::string relabelled(pugi::xml_node domain, const proto::LabelDomain& labels);

}  // namespace gangway::libvirt

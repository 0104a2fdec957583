// Reads a domain's XML. It does no I/O, and any thread may call.
#pragma once

#include <pugixml.hpp>

#include "proto/domains.pb.h"
#include "proto/ledger.pb.h"

namespace gangway::guest::libvirt {

// An XPath condition on the <host> of a disk or a pool: that server is another on each host.
inline constexpr char kIsOwnHost[] =
    "@socket or starts-with(@name, '127.') or @name='::1' or @name='0.0.0.0' or @name='::' or "
    "starts-with(@name, 'localhost') or @name='ip6-localhost'";

// The namespace of Gangway's element in a domain's metadata:
//   <gangway:guest xmlns:gangway="urn:gangway:guest" tenant="t" isolated="true" group="g"/>
inline constexpr char kMetadataUri[] = "urn:gangway:guest";

pugi::xml_document parse_xml(std::string_view text);  // throws Error::kCorrupt
// The same for what another host has written, whose size and depth are limited.
pugi::xml_document parse_foreign_xml(std::string_view text);
std::string print_xml(pugi::xml_node element);

// All that the XML of an active domain says of it as a guest, but for its name and its needs.
proto::GuestDefinition read_definition(pugi::xml_node domain);
// For an obstacle that does not matter to a restart. It never hides another.
void add_obstacle_to_moves(proto::LibvirtDomain& domain, const std::string& reason);

// Gangway's element, as virDomainSetMetadata() takes it, with these labels changed.
std::string relabelled(pugi::xml_node domain, const proto::LabelDomain& labels);

void pack_xml(std::string_view xml, proto::SavedDomain& saved);
std::string unpack_xml(const proto::SavedDomain& saved);  // throws Error::kCorrupt

}  // namespace gangway::guest::libvirt

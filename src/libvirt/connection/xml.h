// Parses, prints and packs XML. It does no I/O, and any thread may call.
#pragma once

#include <pugixml.hpp>

#include "proto/domains.pb.h"

namespace gangway::libvirt {

// The namespace of Gangway's element in a domain's metadata:
//   <gangway:guest xmlns:gangway="urn:gangway:guest" tenant="t" isolated="true" group="g"/>
inline constexpr char kMetadataUri[] = "urn:gangway:guest";
pugi::xml_node own_metadata(pugi::xml_node domain);  // that element of a <domain>

pugi::xml_document parse_xml(std::string_view text);  // throws Error::kCorrupt
// The same for what another host has written, whose size and depth are limited.
pugi::xml_document parse_foreign_xml(std::string_view text);
std::string print_xml(pugi::xml_node element);

void pack_xml(std::string_view xml, proto::SavedDomain& saved);
std::string unpack_xml(const proto::SavedDomain& saved);  // throws Error::kCorrupt

}  // namespace gangway::libvirt

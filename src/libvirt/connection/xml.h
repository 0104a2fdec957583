// Parses, prints and packs XML. It does no I/O, and any thread may call.
//
// A domain's <metadata>, <title> and <description> are its owner's text, and may look like
// anything: like a disk, or like a whole other domain. So a parsed tree has each of them sealed in
// one node, in which no query finds an element, an attribute or a text. print_xml() puts them back.
#pragma once

#include <pugixml.hpp>

#include "base/units.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

inline constexpr size_t kMaxXmlBytes = kMiB;  // of a domain that moves

pugi::xml_document parse_xml(std::string_view text);  // throws Error::kCorrupt
// The same for what another host has written, whose size and depth are limited.
pugi::xml_document parse_foreign_xml(std::string_view text);
// For a tree that was loaded from a file of libvirt's, and is only to be looked at.
pugi::xml_document sealed(pugi::xml_document loaded);
std::string print_xml(pugi::xml_node element);

// The namespace of Gangway's element in a domain's metadata:
//   <gangway:guest xmlns:gangway="urn:gangway:guest" tenant="t" isolated="true" group="g"/>
inline constexpr char kMetadataUri[] = "urn:gangway:guest";

// A copy of the <metadata> of a <domain>. It is for labels, and never for the name of a file.
class Metadata {
 public:
  explicit Metadata(pugi::xml_node domain);

  pugi::xml_node root() const { return copy_.first_child().child("metadata"); }
  pugi::xml_node element(std::string_view uri = kMetadataUri) const;  // of that namespace

 private:
  pugi::xml_document copy_;
};

void remove_from_metadata(pugi::xml_node domain, std::string_view uri);

void pack_xml(std::string_view xml, proto::SavedDomain& saved);
std::string unpack_xml(const proto::SavedDomain& saved);  // throws Error::kCorrupt

}  // namespace gangway::libvirt

#include "libvirt/connection/xml.h"

#include <absl/strings/str_replace.h>

#include <sstream>

#include "base/error.h"
#include "page/compression.h"

namespace gangway::libvirt {
namespace {

constexpr int kMaxNodes = 20'000;
constexpr int kMaxDepth = 256;  // as in libvirt's parser

constexpr unsigned kVerbatim =
    pugi::parse_default | pugi::parse_comments | pugi::parse_pi | pugi::parse_ws_pcdata;

// A status file and a snapshot have a domain too. libvirt writes each part once, so a second one is
// left for the checks to refuse.
constexpr char kOwnersText[] =
    "(domain|*/domain|*/inactiveDomain)/metadata[1]|(domain|*/domain|*/inactiveDomain)/title[1]|"
    "(domain|*/domain|*/inactiveDomain)/description[1]";
constexpr char kSeenByGuest[] =
    "domain/sysinfo/*/entry|domain/sysinfo/entry|"
    "domain/devices/disk/*[self::serial or self::vendor or self::product]";

std::string print_as_it_is(pugi::xml_node element) {
  std::ostringstream text;
  element.print(text, "", pugi::format_raw);
  return absl::StrReplaceAll(text.str(), {{"\r", "&#13;"}});  // a parser would drop it
}

// A seal is a processing instruction with the part's name and its XML. Nobody can forge one, since
// the parser drops those.
void seal(pugi::xml_node part, pugi::xml_node original) {
  pugi::xml_node node = part.parent().insert_child_before(pugi::node_pi, part);
  node.set_name(part.name());
  node.set_value(print_as_it_is(original).c_str());
  part.parent().remove_child(part);
}

pugi::xml_node unseal(pugi::xml_node node, unsigned options) {
  pugi::xml_document part;
  if (!part.load_string(node.value(), options))
    throw Error(Error::kCorrupt, "a domain's {} is not well-formed", node.name());
  pugi::xml_node parent = node.parent();
  const pugi::xml_node opened = parent.insert_copy_before(part.first_child(), node);
  parent.remove_child(node);
  return opened;
}

pugi::xpath_node_set in_order(const pugi::xml_document& document, const char* path) {
  pugi::xpath_node_set found = document.select_nodes(path);
  found.sort();
  return found;
}

// libvirt keeps the owner's text as it is, and so the blanks that the guest sees. Anywhere else a
// comment could cut a text in two, and hide a part of it from a check.
void keep_owners_text(pugi::xml_document& document, std::string_view text) {
  const pugi::xpath_node_set parts = in_order(document, kOwnersText);
  const pugi::xpath_node_set seen = in_order(document, kSeenByGuest);
  const auto is_blank = [](const pugi::xpath_node& each) { return !each.node().first_child(); };
  if (parts.empty() && std::ranges::none_of(seen, is_blank)) return;
  pugi::xml_document whole;
  whole.load_buffer(text.data(), text.size(), kVerbatim);
  const pugi::xpath_node_set whole_parts = in_order(whole, kOwnersText);
  const pugi::xpath_node_set whole_seen = in_order(whole, kSeenByGuest);
  if (whole_parts.size() != parts.size() || whole_seen.size() != seen.size())
    throw Error(Error::kCorrupt, "reading libvirt's XML: a comment is not well-formed");
  for (size_t i = 0; i < seen.size(); ++i) {
    if (is_blank(seen[i]) && whole_seen[i].node().text())
      seen[i].node().text() = whole_seen[i].node().child_value();
  }
  for (size_t i = 0; i < parts.size(); ++i) seal(parts[i].node(), whole_parts[i].node());
}

pugi::xml_node element_in(pugi::xml_node metadata, std::string_view uri) {
  return metadata.select_node(fmt::format("*[namespace-uri()='{}']", uri).c_str()).node();
}

}  // namespace

Metadata::Metadata(pugi::xml_node domain) {
  pugi::xml_node root = copy_.append_child("domain");
  for (const pugi::xml_attribute each : domain.attributes()) root.append_copy(each);  // namespaces
  const pugi::xml_node part = root.append_copy(domain.child("metadata"));
  if (part.type() == pugi::node_pi) unseal(part, pugi::parse_default);
}

pugi::xml_node Metadata::element(std::string_view uri) const { return element_in(root(), uri); }

void remove_from_metadata(pugi::xml_node domain, std::string_view uri) {
  if (!domain.child("metadata")) return;
  pugi::xml_node metadata = unseal(domain.child("metadata"), kVerbatim);
  metadata.remove_child(element_in(metadata, uri));
  seal(metadata, metadata);
}

pugi::xml_document parse_xml(std::string_view text) {
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size());
  if (!result) throw Error(Error::kCorrupt, "reading libvirt's XML: {}", result.description());
  keep_owners_text(document, text);
  return document;
}

pugi::xml_document sealed(pugi::xml_document loaded) {
  for (const pugi::xpath_node& part : in_order(loaded, kOwnersText)) seal(part.node(), part.node());
  return loaded;
}

pugi::xml_document parse_foreign_xml(std::string_view text) {
  struct Limits : pugi::xml_tree_walker {
    bool for_each(pugi::xml_node&) override { return ++nodes <= kMaxNodes && depth() < kMaxDepth; }
    int nodes = 0;
  } limits;
  if (text.size() <= kMaxXmlBytes) {
    pugi::xml_document document = parse_xml(text);
    if (document.traverse(limits)) return document;
  }
  throw Error(Error::kCorrupt, "its XML is too large");
}

std::string print_xml(pugi::xml_node element) {
  pugi::xml_document document;
  const pugi::xml_node copy = document.append_copy(element);
  for (const pugi::xpath_node& found : copy.select_nodes(".//processing-instruction()"))
    unseal(found.node(), kVerbatim);
  return print_as_it_is(copy);
}

void pack_xml(std::string_view xml, proto::SavedDomain& saved) {
  const Buffer packed = page::compress(Buffer::copy_of(as_bytes(xml)), page::Effort::kCore);
  saved.set_xml(std::string(as_text(packed.span())));
  saved.set_xml_bytes(xml.size());
}

std::string unpack_xml(const proto::SavedDomain& saved) {
  if (saved.xml_bytes() == 0 || saved.xml_bytes() > kMaxXmlBytes) {
    throw Error(Error::kCorrupt, "a domain's XML cannot have {} bytes", saved.xml_bytes());
  }
  const Buffer xml = page::decompress(Buffer::copy_of(as_bytes(saved.xml())), saved.xml_bytes());
  return std::string(as_text(xml.span()));
}

}  // namespace gangway::libvirt

#include "libvirt/connection/xml.h"

#include <absl/strings/str_replace.h>

#include <sstream>

#include "base/error.h"
#include "base/units.h"
#include "page/compression.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kMaxXmlBytes = kMiB;
constexpr int kMaxNodes = 20'000;
constexpr int kMaxDepth = 256;  // as in libvirt's parser

// These are the owner's own words, which libvirt keeps as they are. Anywhere else a comment could
// cut a text in two, and hide a part of it from a check.
void restore_owners_text(pugi::xml_node domain, std::string_view text) {
  constexpr std::array kParts{"metadata", "title", "description"};
  constexpr char kSeenByGuest[] =
      "sysinfo/*/entry|sysinfo/entry|devices/disk/serial|devices/disk/vendor|devices/disk/product";
  pugi::xpath_node_set seen = domain.select_nodes(kSeenByGuest);
  const auto is_blank = [](const pugi::xpath_node& each) { return !each.node().first_child(); };
  if (std::ranges::none_of(seen, is_blank) &&
      std::ranges::none_of(kParts, [&](const char* part) { return !!domain.child(part); }))
    return;
  pugi::xml_document whole;
  if (!whole.load_buffer(
          text.data(), text.size(),
          pugi::parse_default | pugi::parse_comments | pugi::parse_pi | pugi::parse_ws_pcdata))
    return;
  pugi::xpath_node_set originals = whole.child("domain").select_nodes(kSeenByGuest);
  seen.sort();
  originals.sort();
  for (size_t i = 0; i < std::min(seen.size(), originals.size()); ++i) {
    if (is_blank(seen[i]) && originals[i].node().text())
      seen[i].node().text() = originals[i].node().child_value();
  }
  for (const char* part : kParts) {
    const pugi::xml_node bare = domain.child(part);
    if (bare && domain.insert_copy_before(whole.child("domain").child(part), bare))
      domain.remove_child(bare);
  }
}

}  // namespace

pugi::xml_node own_metadata(pugi::xml_node domain) {
  return domain.select_node(fmt::format("metadata/*[namespace-uri()='{}']", kMetadataUri).c_str())
      .node();
}

pugi::xml_document parse_xml(std::string_view text) {
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size());
  if (!result) throw Error(Error::kCorrupt, "reading libvirt's XML: {}", result.description());
  restore_owners_text(document.child("domain"), text);
  return document;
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
  std::ostringstream text;
  element.print(text, "", pugi::format_raw);
  return absl::StrReplaceAll(text.str(), {{"\r", "&#13;"}});  // a parser would drop it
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

#include "libvirt/checks/allow_entries.h"

#include <regex>

#include "libvirt/checks/access.h"

namespace gangway::libvirt {
namespace {

constexpr char kSchemas[] = "/usr/share/libvirt/schemas";  // they come with the library

// The words of libvirt's RELAX NG schema for domains.
struct Vocabulary {
  void read(const Path& file) {
    if (!files.insert(file).second) return;
    pugi::xml_document schema;
    if (const auto result = schema.load_file(file.c_str()); !result)
      throw Error(Error::kFailed, "reading {}: {}", file.string(), result.description());
    for (const auto& each : schema.select_nodes("//element/@name"))
      elements.insert(each.attribute().value());
    for (const auto& each : schema.select_nodes("//attribute/@name"))
      attributes.insert(each.attribute().value());
    for (const auto& each : schema.select_nodes("//value")) values.insert(each.node().text().get());
    for (const auto& each : schema.select_nodes("//include/@href"))
      read(file.parent_path() / each.attribute().value());
  }

  std::set<Path> files;
  std::set<std::string> elements, attributes, values;
};

void check_word(const std::string& entry, const std::string& word, std::string_view kind,
                const std::set<std::string>& known) {
  if (word.empty() || known.contains(word)) return;
  throw Error(Error::kInvalid,
              "\"{}\" matches nothing, since libvirt has no {} \"{}\"; `gangway doctor --allow` "
              "prints the entries that your domains need",
              entry, kind, word);
}

}  // namespace

void check_allow_entries(const std::vector<std::string>& entries) {
  // PARENT/ELEMENT[TYPE], ELEMENT/@ATTRIBUTE or ELEMENT/text(), as in harmless_xml.cc.
  const std::regex part(R"((?:[\w.-]+:)?([\w.-]+)/(?:(?:[\w.-]+:)?([\w.-]+)(?:\[([^\]]+)\])?|)"
                        R"(@xmlns|@(?:[\w.-]+:)?([\w.-]+)|text\(\)))");
  Vocabulary words;
  for (const std::string& entry : entries) {
    if (entry.starts_with('/') || entry.starts_with(std::string(kOnlyToRead) + '/') ||
        entry == "replace-definitions")
      continue;
    std::smatch found;
    if (!std::regex_match(entry, found, part)) {
      throw Error(Error::kInvalid,
                  "\"{}\" is not an absolute path, an element such as \"devices/disk[network]\", "
                  "or \"replace-definitions\"",
                  entry);
    }
    words.read(Path(kSchemas) / "domain.rng");
    check_word(entry, found[1], "element", words.elements);
    check_word(entry, found[2], "element", words.elements);
    check_word(entry, found[3], "type", words.values);
    check_word(entry, found[4], "attribute", words.attributes);
  }
}

}  // namespace gangway::libvirt

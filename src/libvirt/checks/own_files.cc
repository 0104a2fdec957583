#include "libvirt/checks/own_files.h"

#include <algorithm>

namespace gangway::libvirt {
namespace {

constexpr char kLogs[] =
    "devices/*/log/@file|devices/*[self::serial or self::console][@type='file']/source/@path";
constexpr char kSockets[] =
    "devices/*[@type='unix']/source[@mode='bind'][count(../source)=1]/@path";

struct Kind {
  const char* places;  // an XPath from <domain>
  std::string_view directory;
  std::string_view ending;
  bool has_name = true;  // it begins with the domain's

  bool has(std::string_view path) const {
    return path.starts_with(directory) && path.rfind('/') == directory.size() &&
           path.ends_with(ending);
  }
};

constexpr Kind kKinds[] = {
    // These keep their name when the domain gets another.
    {"os/nvram[not(@format='qcow2')]", kVariablesDirectory, "_VARS.fd", false},
    {"os/nvram[@format='qcow2']", kVariablesDirectory, "_VARS.qcow2", false},
    {kLogs, kLogDirectory, ".log"},
    {kSockets, "/var/lib/libvirt/qemu", ".agent"},
    {kSockets, "/var/lib/libvirt/qemu", ".sock"},
    {kSockets, "/var/lib/libvirt/qemu/channel/target", ".org.qemu.guest_agent.0"},
};

}  // namespace

std::vector<pugi::xpath_node> own_files_of(pugi::xml_node domain) {
  const pugi::xpath_query text(".");
  const std::string name = text.evaluate_string(domain.child("name"));
  std::vector<pugi::xpath_node> own;
  for (const Kind& kind : kKinds) {
    for (const pugi::xpath_node& place : domain.select_nodes(kind.places)) {
      const Path path = text.evaluate_string(place);
      if (kind.has(path.native()) && (!kind.has_name || path.filename().native().starts_with(name)))
        own.push_back(place);
    }
  }
  return own;
}

bool may_be_own_file(const Path& path) {
  return std::ranges::any_of(kKinds, [&](const Kind& kind) { return kind.has(path.native()); });
}

}  // namespace gangway::libvirt

#include "libvirt/checks/same_servers.h"

#include <absl/strings/str_split.h>

#include <sstream>

#include "base/guarded_file.h"
#include "libvirt/storage/servers.h"

namespace gangway::libvirt {
namespace {

constexpr char kDefaultCephConfig[] = "/etc/ceph/ceph.conf";

ServerMarks marks_of_ceph_file(const Path& path) {
  try {
    return marks_of_ceph_config(read_guarded(path, kMiB));
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

std::set<std::string> server_needs_of(pugi::xml_node domain) {
  std::set<std::string> needs;
  const auto add = [&](const char* kind, const ServerMarks& marks, const std::string& name) {
    if (marks.contains(name)) return;  // an address is the same everywhere
    needs.insert(marks.empty() ? fmt::format("{} - {}", kind, name)
                               : fmt::format("{} {} {}", kind, fmt::join(marks, ","), name));
  };
  for (const pugi::xpath_node& found : domain.select_nodes("devices/disk//source/host/@name"))
    add("server", marks_of_name(found.attribute().value()), found.attribute().value());
  for (const pugi::xpath_node& source :
       domain.select_nodes("devices/disk//source[@protocol='rbd' and not(host)]")) {
    const std::string file =
        source.node().child("config").attribute("file").as_string(kDefaultCephConfig);
    add("cluster", marks_of_ceph_file(file), file);
  }
  return needs;
}

std::string why_server_differs(const std::string& need, const Allowed& allowed) {
  std::string kind, wanted, name;
  std::getline(std::istringstream(need) >> kind >> wanted >> std::ws, name);
  const bool is_server = kind == "server";
  // Any host can have this asked, so it looks only where that host's domains could. Another need
  // names the entry of guests.allow that is missing.
  const std::string access = is_server                    ? "use source/host"
                             : name == kDefaultCephConfig ? "use devices/disk[network]"
                                                          : "read " + name;
  if (!why_forbidden(access, allowed).empty()) return "";
  const ServerMarks own = is_server ? marks_of_name(name) : marks_of_ceph_file(name);
  for (const std::string& mark : std::vector<std::string>(absl::StrSplit(wanted, ','))) {
    if (own.contains(mark)) return "";
  }
  if (wanted == "-")
    return fmt::format("may have another disk, since {:.100} leads to no server at its source",
                       name);
  if (own.empty()) return fmt::format("finds no server of its disk by {:.100}", name);
  return fmt::format("finds another server than its disk's by {:.100}", name);
}

}  // namespace gangway::libvirt

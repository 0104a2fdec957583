#include "guest/libvirt/definition/followed.h"

#include <absl/strings/match.h>

#include <fstream>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/neighbours.h"
#include "guest/libvirt/definition/storage.h"
#include "guest/libvirt/obstacles.h"

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

// QEMU takes such locks on every image that it opens, and on no other file.
bool is_image(const Path& fdinfo) {
  std::ifstream lines(fdinfo);
  for (std::string line; std::getline(lines, line);) {
    if (absl::StrContains(line, "OFDLCK ")) return true;
  }
  return false;
}

void require(const std::string& access, const Allowed& allowed) {
  const std::string reason = why_forbidden(access, allowed);
  if (reason.empty()) return;
  throw Error(Error::kCorrupt, "one of its images names another file, and this host {}", reason);
}

}  // namespace

void check_followed_files(virConnectPtr connection, const DomainHandle& domain,
                          const Allowed& allowed) {
  const pugi::xml_document live = parse_xml(xml_of(domain));
  std::set<std::optional<FileId>> listed;
  for (const pugi::xpath_node& found :
       live.select_nodes("domain/devices/disk//source|domain/os/loader|domain/os/nvram[text()]|"
                         "domain/os/nvram/source")) {
    const pugi::xml_node source = found.node();
    const bool is_followed = !!source.select_node("parent::backingStore|parent::dataStore");
    const char* file = source.attribute("file").as_string(source.child_value());
    const Path path = source.attribute("volume") ? path_of_volume(connection, source)
                                                 : source.attribute("dev").as_string(file);
    if (is_followed && path.empty()) require("use devices/disk[network]", allowed);
    if (path.empty() || source.select_node("parent::dataStore")) continue;
    if (is_followed) require("read " + path.string(), allowed);
    listed.insert(file_id(path));
  }
  const pugi::xml_node root = live.child("domain");
  refuse_others_bases(connection, root.child_value("uuid"), root, allowed);
  const Path pid_file = pid_file_of(virDomainGetName(domain.get()));
  const Path process = fmt::format("/proc/{}", std::atoi(read_file(pid_file).c_str()));
  std::error_code gone;
  for (const Path& open : fs::directory_iterator(process / "fd")) {
    if (!is_image(process / "fdinfo" / open.filename()) || listed.contains(file_id(open))) continue;
    require("write " + fs::read_symlink(open, gone).string(), allowed);
  }
}

}  // namespace gangway::guest::libvirt

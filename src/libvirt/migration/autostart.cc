#include "libvirt/migration/autostart.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/absent.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNoKernel = "/dev/null/gangway-placeholder";

Path link_of(const std::string& name) { return Path(kDefinitions) / "autostart" / (name + ".xml"); }

// An exchange fails if libvirt has just removed the link, where a rename would bring it back.
void point_link_into(const Path& directory, const std::string& name) {
  const Path link = link_of(name), spare = link.parent_path() / (name + ".new");
  fs::remove(spare);
  fs::create_symlink(directory / link.filename(), spare);
  if (::renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, link.c_str(), RENAME_EXCHANGE) != 0 &&
      errno != ENOENT) {
    throw system_error("changing " + link.string());
  }
  fs::remove(spare);
  sync_directory(link.parent_path());
}

std::string placeholder_for(pugi::xml_node domain) {
  pugi::xml_document made;
  pugi::xml_node root = made.append_child("domain");
  root.append_copy(domain.attribute("type"));
  for (const char* part : {"name", "uuid"}) root.append_copy(domain.child(part));
  root.append_child("title").text() = kPlaceholderTitle;
  root.append_child("memory").text() = 1024;
  pugi::xml_node os = root.append_child("os");
  os.append_copy(domain.child("os").child("type"));
  os.append_child("kernel").text() = std::string(kNoKernel).c_str();
  pugi::xml_node devices = root.append_child("devices");
  devices.append_copy(domain.child("devices").child("emulator"));
  // libvirt's default devices need PCI, which a microvm lacks.
  constexpr std::string_view kNone =
      "<controller type='usb' model='none'/><memballoon model='none'/>";
  devices.append_buffer(kNone.data(), kNone.size());
  return print_xml(root);
}

std::string uuid_if_placeholder(const Path& definition) {
  pugi::xml_document stored;
  stored.load_file(definition.c_str());
  const pugi::xml_node domain = stored.child("domain");
  return domain.child("os").child_value("kernel") == kNoKernel ? domain.child_value("uuid") : "";
}

}  // namespace

bool is_autostart_parked(const std::string& name) {
  std::error_code error;
  const Path target = fs::read_symlink(link_of(name), error);
  if (error && error != std::errc::invalid_argument) require_absent(error.value(), link_of(name));
  return target.parent_path() == kDefinitionsInThisBoot;
}

void park_autostart(const std::string& name) {
  const auto linked = file_id(link_of(name));
  if (!linked || linked != file_id(Path(kDefinitions) / (name + ".xml"))) return;
  if (::symlink(kDefinitions, kDefinitionsInThisBoot) != 0 && errno != EEXIST)
    throw system_error(fmt::format("making {}", kDefinitionsInThisBoot));
  point_link_into(kDefinitionsInThisBoot, name);
}

void unpark_autostart(const std::string& name) {
  if (is_autostart_parked(name)) point_link_into(kDefinitions, name);
}

void define_placeholder(virConnectPtr connection, const std::string& xml) {
  const pugi::xml_document arriving = parse_xml(xml);
  const pugi::xml_node domain = arriving.child("domain");
  if (find_domain(connection, domain.child_value("uuid")))
    throw Error(Error::kConflict, "this host has a domain of that UUID");
  const DomainHandle defined(
      check(virDomainDefineXML(connection, placeholder_for(domain).c_str())));
  check(virDomainSetAutostart(defined.get(), 1));
  park_autostart(virDomainGetName(defined.get()));
}

bool is_placeholder(const std::string& name) {
  return !uuid_if_placeholder(Path(kDefinitions) / (name + ".xml")).empty();
}

std::vector<std::string> find_placeholders() {
  std::vector<std::string> uuids;
  std::error_code none;
  for (const Path& file : fs::directory_iterator(kDefinitions, none)) {
    if (file.extension() != ".xml") continue;
    if (std::string uuid = uuid_if_placeholder(file); !uuid.empty()) uuids.push_back(uuid);
  }
  return uuids;
}

void remove_placeholder(virConnectPtr connection, const std::string& uuid) {
  const DomainHandle domain = find_domain(connection, uuid);
  if (!domain || !is_placeholder(virDomainGetName(domain.get()))) return;
  refuse_if_arriving(domain);
  check(virDomainUndefineFlags(domain.get(), VIR_DOMAIN_UNDEFINE_KEEP_NVRAM |
                                                 VIR_DOMAIN_UNDEFINE_KEEP_TPM |
                                                 VIR_DOMAIN_UNDEFINE_CHECKPOINTS_METADATA));
  sync_directory(kDefinitions);
}

}  // namespace gangway::libvirt

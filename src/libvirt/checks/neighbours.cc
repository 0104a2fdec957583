#include "libvirt/checks/neighbours.h"

#include <algorithm>

#include "libvirt/storage/mounts.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

Path path_of_disk(virConnectPtr connection, pugi::xml_node source) {
  if (!source.attribute("volume"))
    return source.attribute("file").as_string(
        source.attribute("dev").as_string(source.child_value()));
  try {
    return path_of_volume(connection, source);
  } catch (const Error&) {
    return {};  // a stopped domain may name a volume that is gone
  }
}

// It has all that are on that device.
std::map<FileId, OthersDisk> disks_of_others(virConnectPtr connection, const std::string& uuid,
                                             dev_t device) {
  const Mounts mounts;
  std::map<FileId, OthersDisk> disks;
  if (connection == nullptr) return disks;
  for (const DomainHandle& domain : list_domains(connection, 0)) {
    if (uuid_of(domain.get()) == uuid) continue;
    const pugi::xml_document other = xml_without_waiting(domain);
    for (const auto& found :
         other.select_nodes("domain/devices/disk[not(shareable)]//source|domain/os/"
                            "nvram[text()]|domain/os/nvram/source")) {
      const auto id = mounts.file_id_beside(path_of_disk(connection, found.node()), device);
      if (!id || (disks.contains(*id) && disks[*id].is_written)) continue;
      disks[*id] = {
          virDomainGetName(domain.get()),
          !!found.node().select_node("parent::disk[not(readonly)]|ancestor-or-self::nvram"),
          mark_of(uuid_of(domain.get()))};
    }
  }
  return disks;
}

}  // namespace

std::set<std::string> uses_of(virConnectPtr connection, pugi::xml_node domain) {
  pugi::xml_document document;
  pugi::xml_node copy = document.append_copy(domain);
  for (const pugi::xpath_node& disk : copy.select_nodes("devices/disk"))
    disk.node().remove_child("backingStore");
  std::set<std::string> uses = accesses_of(connection, copy);
  std::erase_if(uses, [](const std::string& access) {
    return !access.starts_with("write ") && !access.starts_with("read ");
  });
  // A file that has this domain's name may be that of one which was renamed.
  for (const pugi::xpath_node& nvram : copy.select_nodes("os/nvram"))
    uses.insert("write " + pugi::xpath_query(".").evaluate_string(nvram));
  for (const Path& path : backing_files_of(connection, domain))
    uses.insert("base " + path.string());
  return uses;
}

std::string mark_of(const std::string& uuid) {
  return fmt::format("{:x}", static_cast<uint32_t>(page::hash_text("mark " + uuid)));
}

// A serial port or a kernel heeds no lock, and a domain that is stopped holds none.
//
// The disk of a stopped template is often a backing file. On shared storage the other host could
// read it anyway. Of one that only this host has, its administrator must say that it is a template.
std::string Neighbours::why_taken(const std::string& use, const Allowed& allowed,
                                  const std::string& mark) {
  const bool writes = use.starts_with("write "), is_base = use.starts_with("base ");
  const std::string path = use.substr(use.find(' ') + 1);
  const std::optional<FileId> id = file_id(path);
  if (!id) return "";
  if (is_base && (!is_on_local_storage(path) || std::ranges::count(allowed, path) != 0)) {
    return "";
  }
  const dev_t device = id->first;
  if (!disks_.contains(device)) disks_[device] = disks_of_others(connection_, uuid_, device);
  const auto other = disks_[device].find(*id);
  if (other == disks_[device].end() || other->second.mark == mark) return "";
  if (!writes && !other->second.is_written) return "";
  if (!is_base) {
    return fmt::format(
        "{:.200} is a disk of this host's domain {}; undefine that, or make the disk shareable",
        path, other->second.domain);
  }
  return fmt::format(
      "its backing file {:.200} is a disk of this host's domain {}; if that is a template, add "
      "that very path to this host's guests.allow",
      path, other->second.domain);
}

bool is_file_of_another(virConnectPtr connection, const std::string& uuid, const Path& path) {
  const std::optional<FileId> id = file_id(path);
  return id && disks_of_others(connection, uuid, id->first).contains(*id);
}

}  // namespace gangway::libvirt

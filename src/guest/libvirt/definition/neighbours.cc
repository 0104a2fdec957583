#include "guest/libvirt/definition/neighbours.h"

#include <libvirt/virterror.h>

#include <algorithm>
#include <map>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/storage.h"

namespace gangway::guest::libvirt {
namespace {

std::optional<FileId> id_of_disk(virConnectPtr connection, pugi::xml_node source) {
  if (!source.attribute("volume"))
    return file_id(source.attribute("file").as_string(
        source.attribute("dev").as_string(source.child_value())));
  try {
    return file_id(path_of_volume(connection, source));
  } catch (const Error&) {
    return std::nullopt;  // a stopped domain may name a volume that is gone
  }
}

// A disk, or a file of firmware variables, that another domain of this host has for itself.
struct OthersDisk {
  std::string domain;
  bool is_written = false;
};

std::map<FileId, OthersDisk> disks_of_others(virConnectPtr connection, const std::string& uuid) {
  std::map<FileId, OthersDisk> disks;
  if (connection == nullptr) return disks;
  virDomainPtr* domains = nullptr;
  const int count = check(virConnectListAllDomains(connection, &domains, 0));
  const auto array = own(domains, free);
  const std::vector<DomainHandle> handles(domains, domains + count);
  for (const DomainHandle& domain : handles) {
    const auto text = own(virDomainGetXMLDesc(domain.get(), 0), free);
    if (!text && virGetLastErrorCode() == VIR_ERR_NO_DOMAIN) continue;
    const pugi::xml_document other = parse_xml(check(text.get()));
    if (other.first_child().child_value("uuid") == uuid) continue;
    for (const auto& found :
         other.select_nodes("domain/devices/disk[not(shareable)]//source|domain/os/"
                            "nvram[text()]|domain/os/nvram/source")) {
      const auto id = id_of_disk(connection, found.node());
      if (!id || (disks.contains(*id) && disks[*id].is_written)) continue;
      disks[*id] = {
          virDomainGetName(domain.get()),
          !!found.node().select_node("parent::disk[not(readonly)]|ancestor-or-self::nvram")};
    }
  }
  return disks;
}

}  // namespace

// A serial port or a kernel heeds no lock, and a domain that is stopped holds none.
void refuse_others_disks(virConnectPtr connection, const std::string& uuid, pugi::xml_node domain) {
  pugi::xml_document document;
  pugi::xml_node copy = document.append_copy(domain);
  for (const pugi::xpath_node& disk : copy.select_nodes("devices/disk"))
    disk.node().remove_child("backingStore");
  std::set<std::string> accesses = accesses_of(connection, copy);
  // A file that has this domain's name may be that of one which was renamed.
  for (const pugi::xpath_node& nvram : copy.select_nodes("os/nvram"))
    accesses.insert("write " + pugi::xpath_query(".").evaluate_string(nvram));
  std::optional<std::map<FileId, OthersDisk>> taken;
  for (const std::string& access : accesses) {
    const bool writes = access.starts_with("write ");
    if (!writes && !access.starts_with("read ")) continue;
    const std::string path = access.substr(access.find(' ') + 1);
    const std::optional<FileId> id = file_id(path);
    if (!id) continue;
    if (!taken) taken = disks_of_others(connection, uuid);
    const auto other = taken->find(*id);
    if (other == taken->end() || (!writes && !other->second.is_written)) continue;
    throw Error(Error::kCorrupt,
                "{:.200} is a disk of this host's domain {}; undefine that, or make the disk "
                "shareable",
                path, other->second.domain);
  }
}

// The disk of a stopped template is often a backing file. On shared storage the other host could
// read it anyway. Of one that only this host has, its administrator must say that it is a template.
void refuse_others_bases(virConnectPtr connection, const std::string& uuid, pugi::xml_node domain,
                         const Allowed& allowed) {
  std::optional<std::map<FileId, OthersDisk>> taken;
  for (const pugi::xpath_node& found :
       domain.select_nodes("devices/disk//backingStore/source/@*[name()='file' or name()='dev']")) {
    const std::string path = found.attribute().value();
    const std::optional<FileId> id = file_id(path);
    if (!id || !is_local_storage(storage_identity(path).value_or(""))) continue;
    if (std::ranges::count(allowed, path) != 0) continue;
    if (!taken) taken = disks_of_others(connection, uuid);
    const auto other = taken->find(*id);
    if (other == taken->end() || !other->second.is_written) continue;
    throw Error(
        Error::kCorrupt,
        "its backing file {:.200} is a disk of this host's domain {}; if that is a template, "
        "add that very path to this host's guests.allow",
        path, other->second.domain);
  }
}

}  // namespace gangway::guest::libvirt

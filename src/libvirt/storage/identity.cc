#include "libvirt/storage/identity.h"

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <set>
#include <sstream>

#include "base/error.h"
#include "guest/process/procfs.h"
#include "libvirt/connection/xml.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

using guest::procfs::first_line;

constexpr std::string_view kLocal = "local-";

std::string word_for(std::string_view text) { return fmt::format("{:x}", page::hash_text(text)); }
std::string numbers_of(dev_t device) { return fmt::format("{}:{}", major(device), minor(device)); }

// What all hosts call the file system of this directory, if several can mount it.
std::optional<std::string> shared_file_system(const Path& directory, dev_t device) {
  static const std::set<std::string> kServed{
      "nfs",    "nfs4", "cifs",   "smb3",           "ceph",           "9p",
      "lustre", "gpfs", "beegfs", "fuse.glusterfs", "fuse.ceph-fuse", "virtiofs"};
  static const std::set<std::string> kOnSharedDisk{"gfs2", "ocfs2"};
  std::istringstream mounts(read_file("/proc/self/mountinfo"));  // or all would seem local
  for (std::string line; std::getline(mounts, line);) {
    std::string skipped, numbers, type, source;
    std::istringstream(line) >> skipped >> skipped >> numbers;
    if (numbers != numbers_of(device)) continue;
    std::istringstream(line.substr(line.find(" - ") + 3)) >> type >> source;
    if (kServed.contains(type)) return source;
    struct statvfs status{};
    if (kOnSharedDisk.contains(type) && ::statvfs(directory.c_str(), &status) == 0) {
      return std::to_string(status.f_fsid);
    }
  }
  return std::nullopt;
}

// The identifier that a disk, or the device mapper's volume, carries with it.
std::optional<std::string> shared_device(dev_t device) {
  const Path sysfs = Path("/sys/dev/block") / numbers_of(device);
  for (const char* file : {"dm/uuid", "wwid", "device/wwid", "../wwid", "../device/wwid"}) {
    const std::string id = first_line(sysfs / file);
    if (!id.empty()) return id + first_line(sysfs / "partition");
  }
  const std::string ceph_image = first_line(sysfs / "device/image_id");
  if (ceph_image.empty()) return std::nullopt;
  return first_line(sysfs / "device/cluster_fsid") + ceph_image;
}

}  // namespace

std::optional<std::string> storage_identity(const Path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  const bool is_device = S_ISBLK(status.st_mode);
  const uint64_t inode = is_device ? 0 : status.st_ino;
  const auto shared =
      is_device ? shared_device(status.st_rdev) : shared_file_system(path, status.st_dev);
  if (shared) return word_for(fmt::format("{} {}", *shared, inode));
  // Containers of one machine share its disks.
  return std::string(kLocal) +
         word_for(fmt::format("{} {} {}", first_line("/proc/sys/kernel/random/boot_id"),
                              is_device ? status.st_rdev : status.st_dev, inode));
}

std::optional<FileId> file_id(const Path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return S_ISBLK(status.st_mode) ? FileId(status.st_rdev, 0) : FileId(status.st_dev, status.st_ino);
}

std::string name_of_volume(pugi::xml_node source) {
  return fmt::format("{}/{}", source.attribute("pool").value(), source.attribute("volume").value());
}

pugi::xml_node add_volume_source(pugi::xml_node parent, const std::string& name) {
  const size_t slash = name.find('/');
  pugi::xml_node source = parent.append_child("source");
  source.append_attribute("pool") = name.substr(0, slash).c_str();
  source.append_attribute("volume") = name.substr(slash + 1).c_str();
  return source;
}

Path path_of_volume(virConnectPtr connection, pugi::xml_node source) {
  const auto pool =
      own(check(virStoragePoolLookupByName(connection, source.attribute("pool").value())),
          virStoragePoolFree);
  const auto volume =
      own(check(virStorageVolLookupByName(pool.get(), source.attribute("volume").value())),
          virStorageVolFree);
  return take(virStorageVolGetPath(volume.get()));
}

// Each attribute counts, whatever the type says, since the XML may be another host's.
std::vector<Path> backing_files_of(virConnectPtr connection, pugi::xml_node domain) {
  std::vector<Path> paths;
  for (const pugi::xpath_node& found :
       domain.select_nodes("devices/disk//backingStore/source/@*[name()='file' or name()='dev' or "
                           "name()='volume']")) {
    const bool is_volume = found.attribute().name() == std::string_view("volume");
    paths.push_back(is_volume ? path_of_volume(connection, found.parent())
                              : Path(found.attribute().value()));
  }
  return paths;
}

bool is_on_network(pugi::xml_node source, const Path& path) {
  return !path.is_absolute() || source.attribute("mode").value() == std::string_view("direct");
}

std::string volume_identity(virConnectPtr connection, pugi::xml_node source) {
  const Path path = path_of_volume(connection, source);
  if (!is_on_network(source, path)) return storage_identity(path).value_or("gone");
  const auto pool =
      own(check(virStoragePoolLookupByName(connection, source.attribute("pool").value())),
          virStoragePoolFree);
  const pugi::xml_document xml = parse_xml(take(virStoragePoolGetXMLDesc(pool.get(), 0)));
  std::set<std::string> parts{path.string()};
  for (const auto& part : xml.select_nodes("pool/source/*[self::host or self::name or self::dir]"))
    parts.insert(print_xml(part.node()));
  // A server on the host itself is another on each host.
  if (xml.select_node(fmt::format("pool/source/host[{}]", kIsOwnHost).c_str()))
    parts.insert(first_line("/proc/sys/kernel/random/boot_id"));
  return word_for(fmt::format("{}\n", fmt::join(parts, "\n")));
}

bool is_local_storage(std::string_view identity) { return identity.starts_with(kLocal); }

bool is_on_local_storage(const Path& path) {
  return is_local_storage(storage_identity(path).value_or(""));
}

}  // namespace gangway::libvirt

#include "libvirt/storage/identity.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <libvirt/virterror.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <set>
#include <sstream>

#include "base/absent.h"
#include "base/error.h"
#include "guest/process/procfs.h"
#include "libvirt/connection/lookup.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/servers.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

using guest::procfs::first_line;

constexpr std::string_view kLocal = "local-";

std::string word_for(std::string_view text) { return fmt::format("{:x}", page::hash_text(text)); }
std::string numbers_of(dev_t device) { return fmt::format("{}:{}", major(device), minor(device)); }

struct Mount {
  Path point;
  std::string type;
  std::string source;
};

// Linux writes a space in its table of mounts as \040.
std::string unescaped(const std::string& word) {
  std::string text;
  return absl::CUnescape(word, &text) ? text : word;
}

bool is_within(const Path& path, const Path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

// Several folders of one server's file system are mounted with one device number.
std::vector<Mount> mounts_of(dev_t device) {
  std::vector<Mount> mounts;
  std::istringstream lines(read_file("/proc/self/mountinfo"));  // or all would seem local
  for (std::string line; std::getline(lines, line);) {
    std::string skipped, numbers, point, type, source;
    std::istringstream(line) >> skipped >> skipped >> numbers >> skipped >> point;
    if (numbers != numbers_of(device)) continue;
    std::istringstream(line.substr(line.find(" - ") + 3)) >> type >> source;
    mounts.push_back({unescaped(point), type, unescaped(source)});
  }
  return mounts;
}

// The folder that has the file, or the folder itself. The kernel knows it also for another
// process's descriptor, and where root may not look.
Path real_folder(const Path& path, const struct stat& status) {
  const File file = File::open(path, O_PATH);
  const Path real =
      std::filesystem::read_symlink(fmt::format("/proc/thread-self/fd/{}", file.descriptor()));
  return S_ISDIR(status.st_mode) ? real : real.parent_path();
}

// What all hosts call the place of this file, if several can mount it.
std::optional<std::string> shared_file_system(const Path& path, const struct stat& status) {
  static const std::set<std::string> kServed{
      "nfs",    "nfs4", "cifs",   "smb3",           "ceph",           "9p",
      "lustre", "gpfs", "beegfs", "fuse.glusterfs", "fuse.ceph-fuse", "virtiofs"};
  static const std::set<std::string> kOnSharedDisk{"gfs2", "ocfs2"};
  const std::vector<Mount> mounts = mounts_of(status.st_dev);
  if (mounts.empty()) return std::nullopt;
  if (kOnSharedDisk.contains(mounts[0].type)) {
    struct statvfs whole{};
    if (::statvfs(path.c_str(), &whole) != 0) throw system_error("looking at " + path.string());
    return std::to_string(whole.f_fsid);
  }
  if (!kServed.contains(mounts[0].type)) return std::nullopt;
  const Path folder = real_folder(path, status);
  const Mount* own = nullptr;
  for (const Mount& each : mounts) {
    if (is_within(folder, each.point) && (own == nullptr || is_within(each.point, own->point)))
      own = &each;
  }
  if (own == nullptr) return mounts[0].source;
  if (!own->type.starts_with("nfs")) return own->source;
  // NFS names the server's folder, also for a bind mount. So hosts may mount it at any level.
  return (own->source / folder.lexically_relative(own->point) / "").lexically_normal();
}

// Of the device mapper's identifiers, only these are made from what is stored on the disk. Others,
// such as that of a plain dm-crypt device, only repeat the name that a host has chosen.
bool is_stored_on_disk(const std::string& uuid) {
  return uuid.starts_with("LVM-") || uuid.starts_with("mpath-") || uuid.starts_with("CRYPT-LUKS");
}

std::optional<std::string> identifier_of_mapping(const Path& sysfs, const std::string& uuid) {
  if (is_stored_on_disk(uuid)) return uuid;
  std::set<std::string> below;
  std::error_code none;
  for (const auto& device : std::filesystem::directory_iterator(sysfs / "slaves", none)) {
    const auto identifier = identifier_of_device(device);
    if (!identifier) return std::nullopt;
    below.insert(*identifier);
  }
  if (below.empty()) return std::nullopt;
  return fmt::format("{} on {}", uuid, fmt::join(below, " "));
}

auto pool_of(virConnectPtr connection, pugi::xml_node source) {
  const std::string name = source.attribute("pool").value();
  auto pool = look_up(connection, "pool", name, virStoragePoolLookupByName, virStoragePoolFree);
  if (!pool) throw Error(Error::kFailed, "libvirt has no storage pool {:.200}", name);
  return pool;
}

}  // namespace

std::optional<std::string> identifier_of_device(const Path& sysfs) {
  if (const std::string uuid = first_line(sysfs / "dm/uuid"); !uuid.empty())
    return identifier_of_mapping(sysfs, uuid);
  for (const char* file : {"wwid", "device/wwid", "../wwid", "../device/wwid"}) {
    const std::string id = first_line(sysfs / file);
    if (!id.empty()) return id + first_line(sysfs / "partition");
  }
  const std::string ceph_image = first_line(sysfs / "device/image_id");
  if (ceph_image.empty()) return std::nullopt;
  return first_line(sysfs / "device/cluster_fsid") + ceph_image;
}

// The client drops the names that it has cached of a folder when it sees the folder's new ctime.
void refresh_names(const Path& path) {
  const auto refresh_folders = [](const Path& file) {
    Path folder;
    for (const Path& part : file.parent_path()) {
      struct statx unused{};
      ::statx(AT_FDCWD, (folder /= part).c_str(), AT_STATX_FORCE_SYNC, STATX_CTIME, &unused);
    }
  };
  refresh_folders(path);
  std::error_code gone;
  if (const Path real = std::filesystem::canonical(path, gone); real != path) refresh_folders(real);
}

std::optional<std::string> storage_identity(const Path& path) {
  const auto found = stat_if_visible(path);
  if (!found) return std::nullopt;
  const struct stat& status = *found;
  const bool is_device = S_ISBLK(status.st_mode);
  const uint64_t inode = is_device ? 0 : status.st_ino;
  const auto shared = is_device
                          ? identifier_of_device("/sys/dev/block/" + numbers_of(status.st_rdev))
                          : shared_file_system(path, status);
  if (shared) return word_for(fmt::format("{} {}", *shared, inode));
  // Containers of one machine share its disks.
  return std::string(kLocal) +
         word_for(fmt::format("{} {} {}", first_line("/proc/sys/kernel/random/boot_id"),
                              is_device ? status.st_rdev : status.st_dev, inode));
}

std::optional<FileId> file_id(const Path& path) {
  const auto found = stat_if_visible(path);
  if (!found) return std::nullopt;
  return S_ISBLK(found->st_mode) ? FileId(found->st_rdev, 0) : FileId(found->st_dev, found->st_ino);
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
  const auto pool = pool_of(connection, source);
  const Path name = source.attribute("volume").value();
  const auto volume = own(virStorageVolLookupByName(pool.get(), name.c_str()), virStorageVolFree);
  // It may be deleted between the two calls.
  if (char* path = volume ? virStorageVolGetPath(volume.get()) : nullptr) return take(path);
  // An optional medium counts as a file that is missing, since it may be there again at a boot.
  // The second code is that of a stopped pool.
  const int code = virGetLastErrorCode();
  const Error missing = last_error();
  if (code != VIR_ERR_NO_STORAGE_VOL && code != VIR_ERR_OPERATION_INVALID &&
      code != VIR_ERR_INVALID_ARG)
    throw Error(Error::kUnknown, "libvirt cannot look up the volume {:.200}: {:.200}",
                name.string(), missing.what());
  const bool may_be_missing = source.parent().select_node(kIsOptional) && !name.has_parent_path();
  if (!may_be_missing) throw Error(missing);
  const pugi::xml_document xml = parse_xml(take(virStoragePoolGetXMLDesc(pool.get(), 0)));
  const Path folder =
      pugi::xpath_query(
          "pool[@type='dir' or @type='fs' or @type='netfs' or @type='logical']/target/path")
          .evaluate_string(xml);
  if (folder.empty()) throw Error(missing);
  return folder / name;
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
  const auto pool = pool_of(connection, source);
  const pugi::xml_document xml = parse_xml(take(virStoragePoolGetXMLDesc(pool.get(), 0)));
  std::set<std::string> parts{path.string()};
  for (const auto& part : xml.select_nodes("pool/source/*[self::host or self::name or self::dir]"))
    parts.insert(print_xml(part.node()));
  // A server on the host itself is another on each host.
  if (is_served_by_own_host(xml.child("pool").child("source")))
    parts.insert(first_line("/proc/sys/kernel/random/boot_id"));
  return word_for(fmt::format("{}\n", fmt::join(parts, "\n")));
}

bool is_local_storage(std::string_view identity) { return identity.starts_with(kLocal); }

bool is_on_local_storage(const Path& path) {
  return is_local_storage(storage_identity(path).value_or(""));
}

bool is_on_own_disk(const Path& path) {
  constexpr uint32_t kZfs = 0x2fc12fc1, kBcachefs = 0xca451a4e, kJfs = 0x3153464a;
  static const std::set<uint32_t> kLocal{EXT4_SUPER_MAGIC,
                                         XFS_SUPER_MAGIC,
                                         BTRFS_SUPER_MAGIC,
                                         F2FS_SUPER_MAGIC,
                                         TMPFS_MAGIC,
                                         OVERLAYFS_SUPER_MAGIC,
                                         kZfs,
                                         kBcachefs,
                                         kJfs};
  struct statfs system{};
  if (::statfs(path.c_str(), &system) == 0) return kLocal.contains(system.f_type);
  if (errno != EACCES) require_absent(errno, path);
  return false;
}

}  // namespace gangway::libvirt

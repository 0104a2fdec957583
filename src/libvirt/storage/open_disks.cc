#include "libvirt/storage/open_disks.h"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>

#include "base/bytes.h"
#include "guest/process/procfs.h"
#include "libvirt/connection/xml.h"
#include "libvirt/qemu/opened_as.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/qcow2.h"

namespace gangway::libvirt {
namespace {

// Calls `visit` with each <disk> that has a medium, and then with each <backingStore> under it.
void visit_layers(pugi::xml_node domain,
                  const std::function<void(pugi::xml_node, const std::string& name)>& visit) {
  for (const pugi::xml_node disk : domain.child("devices").children("disk")) {
    const std::string target = disk.child("target").attribute("dev").value();
    int depth = 0;
    for (pugi::xml_node layer = disk;
         layer.select_node("source/@*[name()!='index' and name()!='startupPolicy']");
         layer = layer.child("backingStore"), ++depth) {
      visit(layer, depth == 0 ? target : fmt::format("backing file {} of {}", depth, target));
    }
  }
}

std::string_view format_of(pugi::xml_node layer) {
  const char* element = layer.name() == std::string_view("disk") ? "driver" : "format";
  return layer.child(element).attribute("type").value();
}

class Descriptors {
 public:
  explicit Descriptors(const guest::Process& qemu) {
    // One that cannot be seen is missed below.
    guest::procfs::visit_descriptors(qemu.pid(),
                                     [&](const std::string& path, const struct statx& status) {
                                       all_.emplace_back(path, status);
                                     });
    if (!qemu.is_alive()) throw Error(Error::kFailed, "its QEMU has ended");
  }

  // QEMU has its own nodes for devices. Where root may not look, the kernel's name must do.
  Path find(const Path& path) const {
    refresh_names(path);
    struct statx wanted{};
    const bool is_seen = ::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO, &wanted) == 0;
    const bool is_hidden = !is_seen && errno == EACCES;
    for (const auto& [descriptor, status] : all_) {
      std::error_code ignored;
      if (is_seen && is_same_file(wanted, status)) return descriptor;
      if (is_hidden && std::filesystem::read_symlink(descriptor, ignored) == real_name(path))
        return descriptor;
    }
    return {};
  }

 private:
  static bool is_same_file(const struct statx& one, const struct statx& other) {
    if ((one.stx_mode & S_IFMT) != (other.stx_mode & S_IFMT)) return false;
    if (S_ISREG(one.stx_mode))
      return guest::procfs::FileId::of(one) == guest::procfs::FileId::of(other);
    return one.stx_rdev_major == other.stx_rdev_major && one.stx_rdev_minor == other.stx_rdev_minor;
  }

  static Path real_name(const Path& path) {
    std::error_code hidden;
    Path real = std::filesystem::canonical(path, hidden);
    if (!hidden || !path.has_relative_path()) return real;
    return real_name(path.parent_path()) / path.filename();
  }

  std::vector<std::pair<Path, struct statx>> all_;
};

void add_version(OpenDisk& disk) {
  struct statx status{};
  ::statx(AT_FDCWD, disk.descriptor.c_str(), AT_STATX_FORCE_SYNC,
          STATX_TYPE | STATX_SIZE | STATX_MTIME, &status);
  if (!S_ISREG(status.stx_mode)) return;
  disk.facts.set_bytes(status.stx_size);
  disk.modified = status.stx_mtime.tv_sec * uint64_t{1'000'000'000} + status.stx_mtime.tv_nsec;
}

}  // namespace

// Only the attribute that libvirt heeds counts.
Path path_of_layer(virConnectPtr connection, pugi::xml_node layer) {
  const std::string_view type = layer.attribute("type").as_string("file");
  const pugi::xml_node source = layer.child("source");
  if (type == "file") return source.attribute("file").value();
  if (type == "block") return source.attribute("dev").value();
  const bool has_volume = type == "volume" && source.attribute("volume");
  return has_volume ? path_of_volume(connection, source) : Path();
}

Path data_file_of(const Path& image) {
  return read_qcow2_header(image).value_or(Qcow2Header()).data_file;
}

std::map<Path, bool> find_data_files(virConnectPtr connection, pugi::xml_node domain) {
  constexpr size_t kMaxKept = 16384;
  static std::mutex mutex;
  static auto& known = *new std::map<std::string, Path>;
  std::map<Path, bool> found;
  if (!domain.attribute("id")) return found;
  visit_layers(domain, [&](pugi::xml_node layer, const std::string&) {
    const pugi::xml_node source = layer.child("source");
    if (format_of(layer) != "qcow2" || source.child("dataStore")) return;
    const Path image = path_of_layer(connection, layer);
    if (!image.is_absolute()) return;
    const std::string key =
        fmt::format("{} {} {} {}", domain.child_value("uuid"), domain.attribute("id").value(),
                    source.attribute("index").value(), image.string());
    std::unique_lock lock(mutex);
    if (!known.contains(key)) {
      lock.unlock();
      Path data;
      try {
        data = data_file_of(image);
      } catch (const Error&) {
        return;  // find_open_disks() says why
      }
      lock.lock();
      if (known.size() >= kMaxKept) known.clear();
      known[key] = data;
    }
    if (!known[key].empty())
      found[known[key]] = layer.name() == std::string_view("disk") && !layer.child("readonly");
  });
  return found;
}

std::vector<OpenDisk> find_open_disks(virConnectPtr connection, pugi::xml_node domain,
                                      const guest::Process& qemu) {
  const Descriptors descriptors(qemu);
  std::vector<OpenDisk> disks;
  const auto add = [&](const std::string& name, const Path& path, bool written) -> OpenDisk& {
    OpenDisk disk{.path = path, .descriptor = descriptors.find(path)};
    const auto identity = storage_identity(disk.descriptor);
    if (!identity) {
      throw Error(Error::kConflict,
                  "QEMU has another file open for {} than is now at {:.200}, which may have been "
                  "replaced or deleted; `virsh blockcopy` can save what the guest uses",
                  name, path.string());
    }
    disk.facts.set_name(name);
    disk.facts.set_identity(*identity);
    disk.facts.set_written(written);
    if (written) disk.target = name.substr(name.rfind(' ') + 1);
    if (!written) add_version(disk);
    return disks.emplace_back(std::move(disk));
  };
  visit_layers(domain, [&](pugi::xml_node layer, const std::string& name) {
    const bool written = layer.name() == std::string_view("disk") && !layer.child("readonly");
    const pugi::xml_node source = layer.child("source");
    const Path path = path_of_layer(connection, layer);
    if (path.empty()) return;
    if (source.attribute("volume") && is_on_network(source, path)) {
      proto::OpenDisk& facts = disks.emplace_back().facts;
      facts.set_name(name);
      facts.set_identity(volume_identity(connection, source));
      facts.set_written(true);  // so no copy will do
      return;
    }
    const Path image = add(name, path, written).descriptor;
    if (layer.child("shareable")) disks.back().modified = 0;  // other guests may write to it
    if (format_of(layer) != "qcow2") return;
    Path data = path_of_layer(connection, source.child("dataStore"));
    if (data.empty()) data = data_file_of(image);
    if (!data.empty()) add("the data file of " + name, data, written).is_data_file = true;
  });
  return disks;
}

void check_not_exchanged(const std::vector<OpenDisk>& disks, const guest::Process& qemu) {
  if (disks.size() < 2) return;
  std::set<Path> paths;
  for (const OpenDisk& disk : disks) {
    if (!disk.path.empty()) paths.insert(disk.path);
  }
  const std::multimap<Path, Path> records = find_opened_as(qemu, paths);
  for (const auto& [path, descriptor] : records) {
    const OpenDisk& disk = *std::ranges::find(disks, path, &OpenDisk::path);
    const auto opened = file_id(descriptor);
    if (!opened || opened == file_id(disk.descriptor)) continue;
    throw Error(Error::kConflict,
                "the file at {:.200} is now that of another of its disks than {}; give the images "
                "their old names back",
                path.string(), disk.facts.name());
  }
  // An exchange takes two. QEMU has a data file's name from a header, and may spell it otherwise.
  for (const OpenDisk& disk : disks) {
    if (disk.is_data_file || records.contains(disk.path)) paths.erase(disk.path);
  }
  if (paths.size() < 2) return;
  throw Error(Error::kConflict,
              "its QEMU does not show which file it has opened as {:.200}, so its images may have "
              "exchanged their names; see docs/versions.md for the QEMUs that were tried",
              paths.begin()->string());
}

std::string with_chains(std::string_view offered_xml, std::string_view live_xml) {
  const pugi::xml_document offered = parse_foreign_xml(offered_xml);
  if (live_xml.empty()) return std::string(offered_xml);
  const pugi::xml_document live = parse_foreign_xml(live_xml);
  for (const pugi::xpath_node& found : live.select_nodes("domain/devices/disk[backingStore]")) {
    const std::string_view target = found.node().child("target").attribute("dev").value();
    for (pugi::xml_node disk : offered.child("domain").child("devices").children("disk")) {
      if (disk.child("target").attribute("dev").value() != target) continue;
      disk.remove_child("backingStore");
      disk.append_copy(found.node().child("backingStore"));
      for (const pugi::xpath_node& numbered : disk.select_nodes(".//*[@index]"))
        numbered.node().remove_attribute("index");
      break;  // or else a hostile source could have one chain copied thousands of times
    }
  }
  return print_xml(offered.child("domain"));
}

// libvirt reads no header over the network.
void check_chains_end(virConnectPtr connection, pugi::xml_node domain) {
  visit_layers(domain, [&](pugi::xml_node layer, const std::string& name) {
    if (format_of(layer) == "raw" || layer.child("backingStore")) return;
    const pugi::xml_node source = layer.child("source");
    const bool is_local =
        source.select_node("@file|@dev") ||
        (source.attribute("volume") && !is_on_network(source, path_of_volume(connection, source)));
    if (!is_local) return;
    throw Error(Error::kCorrupt, "its XML does not say whether {:.100} has a backing file", name);
  });
}

}  // namespace gangway::libvirt

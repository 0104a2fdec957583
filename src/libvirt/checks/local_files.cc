#include "libvirt/checks/local_files.h"

#include <absl/strings/match.h>

#include <sstream>

#include "base/absent.h"
#include "base/guarded_file.h"
#include "disks/custody.h"
#include "libvirt/checks/foresight.h"
#include "libvirt/checks/local_room.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/checks/own_bases.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/layers.h"
#include "libvirt/storage/mounts.h"
#include "libvirt/storage/open_disks.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kMaxFiles = 48;  // a record names each twice
constexpr uint64_t kBlockBytes = 512;
// Without it, a running domain that writes to a local disk stays on its host, with the reason.
constexpr bool kRunningDisksMove = true;

struct Image {
  Layer layer;
  pugi::xml_node disk;
  bool is_written = false;
};

// libvirt empties an optional drive at a host that lacks its file. A running domain's XML has its
// chains, so only the headers of files that may move are read.
std::vector<Image> images_of(virConnectPtr connection, pugi::xml_node running, pugi::xml_node next,
                             const disks::Directories& directories) {
  std::vector<Image> images;
  std::set<Path> open;
  for (const pugi::xml_node domain : {running, next}) {
    const auto content_of = [&](const Path& path) {
      return domain != running || directories.contain(path) ? path : Path();
    };
    for (const pugi::xml_node disk : domain.child("devices").children("disk")) {
      const Path top = plain_name(path_of_layer(connection, disk));
      if (disk.select_node(kIsOptional) && disk.child("readonly")) continue;
      if (domain == next && open.contains(top)) continue;
      if (domain == running) open.insert(top);
      for (Layer& layer : layers_of(connection, disk, content_of)) {
        const bool is_written = layer.path == top && !disk.child("readonly");
        images.push_back({std::move(layer), disk, is_written});
      }
    }
  }
  return images;
}

// Its XML as it runs and for its next boot, and that of each of its snapshots. Empty if it has left
// since it was listed.
pugi::xml_document all_xml_of(const DomainHandle& domain) try {
  pugi::xml_document all = versions_of(domain);
  virDomainSnapshotPtr* snapshots = nullptr;
  const size_t count = check(virDomainListAllSnapshots(domain.get(), &snapshots, 0));
  const auto array = own(snapshots, free);
  for (virDomainSnapshotPtr each : std::span(snapshots, count)) {
    const auto snapshot = own(each, virDomainSnapshotFree);
    all.append_copy(parse_xml(take(virDomainSnapshotGetXMLDesc(each, 0))).first_child());
  }
  return all;
} catch (const Error& error) {
  if (error.kind() != Error::kNotFound) throw;
  return {};
}

// libvirt guesses the format of a backing file if that is not recorded.
bool shows_its_backing_file(const Layer& layer, const Path& content) {
  if (layer.format == "raw") return true;
  if (layer.format != "qcow2" && !layer.format.empty()) return false;
  return layer.header ||
         (layer.format.empty() && !read_qcow2_header(content) && !has_other_header(content));
}

// Other domains of this host. Each name is empty if there is none.
struct OtherUsers {
  std::string certain;             // it names the file, or has it in a backing chain
  std::string possible{};          // one of its chains cannot be followed
  std::optional<Error> failure{};  // if that may pass
};

// For paths without links. A bind mount gives a file a second such path, also before it exists.
bool is_same_place(const Path& one, const Path& other) {
  if (one == other) return true;
  const auto id = file_id(one), other_id = file_id(other);
  if (id || other_id) return id == other_id;
  return one.filename() == other.filename() &&
         is_same_place(one.parent_path(), other.parent_path());
}

// Whether `other` is a name for `real`, which has no links. A mount that fails has not that file.
bool leads_to(const Path& other, const Path& real) {
  if (!other.is_absolute()) return false;
  std::error_code error;
  if (const Path found = std::filesystem::weakly_canonical(other, error); !error)
    return is_same_place(found, real);
  const Mounts mounts;
  if (mounts.point_above(resolve_guarded(other)) == mounts.point_above(real))
    require_absent(error.value(), other);
  return false;
}

OtherUsers other_users_of(virConnectPtr connection, const Path& path, const std::string& uuid) {
  const Path real = std::filesystem::weakly_canonical(path);
  const auto is_it = [&](const Path& other) { return leads_to(other, real); };
  OtherUsers users;
  for (const DomainHandle& domain : list_domains(connection, 0)) {
    if (uuid_of(domain.get()) == uuid) continue;
    const std::string name = virDomainGetName(domain.get());
    const pugi::xml_document xml = all_xml_of(domain);
    for (const auto& found : xml.select_nodes("//@file|//@path|//os/*/text()")) {
      if (is_it(pugi::xpath_query(".").evaluate_string(found))) return {name};
    }
    for (const auto& found : xml.select_nodes("//*[starts-with(name(), 'qemu:')]/@value")) {
      if (absl::StrContains(found.attribute().value(), path.native())) return {name};
    }
    for (const auto& disk : xml.select_nodes("//disk[source]")) {
      try {
        std::map<Path, File> images;  // its own move may have hidden them, and may yet be undone
        const auto content_of = [&](const Path& image) {
          const File& found = images[image] = disks::find_even_if_hidden(image);
          return found ? name_of_open(found) : Path();
        };
        for (const Layer& layer : layers_of(connection, disk.node(), content_of)) {
          if (is_it(layer.path) || (layer.header && is_it(layer.header->data_file))) return {name};
          const File& image = images[layer.path];
          if (image && !shows_its_backing_file(layer, name_of_open(image))) users.possible = name;
        }
      } catch (const Error& error) {
        if (virConnectIsAlive(connection) != 1) throw;
        users.possible = name;
        if (error.kind() == Error::kUnknown) users.failure = error;
      }
    }
  }
  return users;
}

// Completes "PATH ...". Empty if the file may move.
std::string why_it_stays(virConnectPtr connection, const Image& image, bool is_running,
                         const disks::Directories& directories, const std::string& uuid) {
  const auto& [layer, disk, is_written] = image;
  if (is_written && is_running && !kRunningDisksMove)
    return "is written by a running guest; shut the domain off, and use --move-definitions";
  if (is_written && is_running && disk.select_node("source/slices"))
    return "is only partly the guest's, as a slice";
  if (!layer.is_file) return "is named as a pool's volume or a block device, and not as a file";
  if (layer.format.empty())
    return "is a backing file whose format is not recorded; `qemu-img rebase -u -F` adds that";
  if (layer.format != "raw" && layer.format != "qcow2")
    return fmt::format("has the format {:.20}, and not raw or qcow2", layer.format);
  if (layer.format == "qcow2" && !layer.header) return "has no valid qcow2 header";
  if (disk.select_node(".//dataStore") || (layer.header && !layer.header->data_file.empty()))
    return "has its data in another file";
  if (disk.select_node(".//encryption") || (layer.header && layer.header->is_encrypted))
    return "is encrypted";
  if (disk.child("shareable") && !disk.child("readonly")) return "is shareable";
  std::optional<struct stat> status;
  try {
    const auto place = directories.find(layer.path);
    if (place) status = place->status();
    if (status && status->st_nlink > 1) status->st_nlink -= disks::count_own_names(*place);
  } catch (const Error& error) {
    return fmt::format("is out of reach: {}", error.what());
  }
  if (!status || !S_ISREG(status->st_mode)) return "is a symbolic link, or no regular file";
  if (!is_written) return "";
  if (!is_on_own_disk(layer.path)) return "is on a file system of a type that may be shared";
  if (status->st_nlink > 1) return "has more than one hard link";
  const OtherUsers others = other_users_of(connection, layer.path, uuid);
  if (!others.certain.empty())
    return fmt::format("is used by the domain {:.100} too", others.certain);
  if (others.possible.empty()) return "";
  if (others.failure) {
    throw Error(Error::kUnknown, "{:.200} may be a backing file of another domain: {}",
                layer.path.string(), others.failure->what());
  }
  return fmt::format(
      "may be a backing file of the domain {:.100}, which has a disk that is missing from its "
      "pool, or is not a plain raw or qcow2 image",
      others.possible);
}

// Each host makes its own bases for ephemeral and swap disks, with other bytes under the same name.
// So Nova's driver merges them into the disks before a move: see
// nova-driver/gangway_nova/blanks.py.
bool is_novas_blank_base(const Image& image) {
  const std::string name = image.layer.path.filename();
  return !image.is_written && (name.starts_with("ephemeral_") || name.starts_with("swap_"));
}

// As why_it_stays().
std::string why_novas_stays(const Image& image, const std::string& uuid) {
  if (!image.is_written) return "";
  if (image.layer.path.parent_path().filename() != uuid) return "is not in the instance's folder";
  return image.layer.path.filename() == "disk.config" ? "is a vfat config drive" : "";
}

bool shows_all_its_files(const Layer& layer, const Path& content) {
  return shows_its_backing_file(layer, content) &&
         (!layer.header || layer.header->data_file.empty());
}

// The needs that say that the file must be there already give way. One about its content then holds
// only for a host that has such a file.
void replace_needs(const proto::LibvirtDomain::LocalFile& file, proto::LibvirtDomain& domain) {
  const Path path = file.path();
  std::vector<std::string> needs;
  for (const std::string& need : domain.needs()) {
    std::istringstream words(need);
    std::string kind, first, rest;
    words >> kind;
    if (kind == "storage" || kind == "copy" || kind == "content") words >> first;
    std::getline(words.ignore(), rest, '\0');
    const Path named = (Path(rest) / "").lexically_normal().parent_path();
    const bool is_of_file = named == path && (!first.empty() || kind == "read" || kind == "write");
    if (is_of_file && kind == "content")
      needs.push_back(fmt::format("optional {} {}", first, rest));
    if (!is_of_file && !(file.is_written() && kind == "storage" && named == path.parent_path()))
      needs.push_back(need);
  }
  needs.push_back(fmt::format("carried {} {} {}/{} {}", file.is_written() ? "write" : "read",
                              file.allocated_bytes(), storage_identity(path).value_or("gone"),
                              file.is_written() ? mark_of(domain.uuid()) : sample_of(path),
                              file.path()));
  domain.mutable_needs()->Assign(needs.begin(), needs.end());
}

}  // namespace

void offer_local_files(virConnectPtr connection, pugi::xml_node running, pugi::xml_node next,
                       const disks::Directories& directories, const std::string& own_host,
                       proto::LibvirtDomain& domain) {
  // A manager has its own idea of where its files are. Only Nova's live migration is known.
  const bool is_novas = domain.manager() == "OpenStack Nova" && running;
  if (!domain.manager().empty() && !is_novas) return;
  const auto refuse = [&](const std::string& reason) {
    if ((!running || domain.has_local_disks()) && domain.obstacle().empty())
      domain.set_obstacle(reason);
  };
  const auto is_local = [&](const Path& path) {
    return directories.contain(path) && is_on_local_storage(path);
  };
  for (const pugi::xml_node version : {running, next}) {
    for (const auto& disk : version.select_nodes("devices/disk[not(readonly)]")) {
      if (is_local(path_of_layer(connection, disk.node()).lexically_normal()))
        domain.set_has_local_disks(true);
    }
  }
  std::vector<Image> images;
  try {
    images = images_of(connection, running, next, directories);
  } catch (const Error& error) {
    if (error.kind() != Error::kInvalid) throw;
    if (domain.has_local_disks()) refuse(error.what());
    return;
  }
  std::map<std::pair<bool, Path>, uint64_t> files;  // by whether it is written
  std::set<std::string> unnamed;                    // the accesses that no XML shows
  for (const Image& image : images) {
    const Path& path = image.layer.path;
    if (!is_local(path)) {
      if (image.layer.is_named_by_header) unnamed.insert("read " + path.string());
      continue;
    }
    if (is_novas && is_novas_blank_base(image)) continue;
    std::string reason = is_novas ? why_novas_stays(image, domain.uuid()) : "";
    if (reason.empty())
      reason = why_it_stays(connection, image, running, directories, domain.uuid());
    // A destination may have a true copy of it, and allow that.
    if (!reason.empty() && !image.is_written && (running || image.disk.child("readonly"))) continue;
    if (!reason.empty())
      return refuse(fmt::format("its local file {:.200} {}", path.string(), reason));
    if (files.contains({!image.is_written, path}))
      return refuse(fmt::format("it both writes to {:.200} and has it read-only", path.string()));
    const auto status = stat_or_absent(path);
    files[{image.is_written, path}] = status ? status->st_blocks * kBlockBytes : 0;
  }
  if (files.size() > kMaxFiles) return refuse(fmt::format("it has over {} local files", kMaxFiles));
  if (files.empty()) return;
  for (const auto& [key, bytes] : files) {
    proto::LibvirtDomain::LocalFile& file = *domain.add_local_files();
    file.set_is_written(key.first);
    file.set_path(key.second);
    file.set_allocated_bytes(bytes);
    replace_needs(file, domain);
  }
  if (running) return;
  domain.mutable_needs()->Add(unnamed.begin(), unnamed.end());
  show_reach_of(unnamed, own_host, domain);
}

std::string why_no_place(virConnectPtr connection, const Path& path,
                         const disks::Directories& directories, const std::string& uuid) {
  if (!directories.contain(path)) {
    return fmt::format("takes no local file in {:.200} (add that to its guests.disk_directories)",
                       path.parent_path().string());
  }
  try {
    const File directory = directories.nearest_directory(path);
    if (!is_on_local_storage(name_of_open(directory)))
      return fmt::format("has shared storage at {:.200}", path.parent_path().string());
    if (!is_on_own_disk(name_of_open(directory))) {
      return fmt::format("has a file system at {:.200} of a type that may be shared",
                         path.parent_path().string());
    }
    if (const auto place = directories.find(path); place && place->status())
      return fmt::format("already has a file at {:.200}; move that away", path.string());
  } catch (const Error& error) {
    return fmt::format("has no place for {:.200}: {}", path.string(), error.what());
  }
  const std::string other = other_users_of(connection, path, uuid).certain;
  if (other.empty()) return "";
  return fmt::format("lacks {:.200}, but its domain {:.100} names that file", path.string(), other);
}

bool may_be_in_use(virConnectPtr connection, const Path& path) {
  const OtherUsers users = other_users_of(connection, path, "");
  return !users.certain.empty() || !users.possible.empty();
}

// Any host can have this asked. So it tells nothing of a file that no domain could bring or use.
std::string why_not_carried(virConnectPtr connection, const std::string& need,
                            const disks::Directories& directories, const Allowed& allowed) {
  const CarriedFile file(need);
  const Path& path = file.path;
  const std::string &use = file.use, &name = path.native();
  std::string forbidden = why_forbidden(fmt::format("{} {}", use, name), allowed);
  if (storage_identity(path) == file.identity) return forbidden;
  std::error_code ignored;
  if (use == "read" && (forbidden.empty() || directories.contain(path)) &&
      std::filesystem::is_regular_file(path, ignored)) {
    const std::string own = sample_of(path);
    if (own.empty() || own == file.sample) return "";
    return fmt::format("has another base image or medium at {:.200}, with other content", name);
  }
  std::string uuid;
  for (const DomainHandle& domain : list_domains(connection, 0)) {
    if (mark_of(uuid_of(domain.get())) == file.sample) uuid = uuid_of(domain.get());
  }
  if (use != "write" || !is_idle_base(path, file.sample, directories) ||
      may_be_in_use(connection, path)) {
    if (std::string reason = why_no_place(connection, path, directories, uuid); !reason.empty())
      return reason;
  }
  return why_no_room(file, directories);
}

Headers check_headers(virConnectPtr connection, pugi::xml_node definition, uint64_t move,
                      const proto::LibvirtDomain& domain, const Allowed& allowed) {
  std::map<Path, Path> brought;  // where the content of each is just now
  for (int i = 0; i < domain.local_files_size(); ++i) {
    const Path path = domain.local_files(i).path();
    const Path hidden = path.parent_path() / disks::hidden_name(move, domain, i);
    brought[path] = domain.local_files(i).is_written() && file_id(hidden) ? hidden : path;
  }
  Headers headers;
  if (brought.empty()) return headers;
  Neighbours neighbours(connection, domain.uuid());
  const auto content_of = [&](const Path& path) {
    const auto found = brought.find(path);
    if (found != brought.end()) return found->second;
    return why_forbidden("read " + path.string(), allowed).empty() ? path : Path();
  };
  for (const pugi::xml_node disk : definition.child("devices").children("disk")) {
    bool is_below_brought = false;
    for (const Layer& layer : layers_of(connection, disk, content_of)) {
      const std::string name = layer.path;
      const bool is_brought = brought.contains(layer.path);
      is_below_brought |= is_brought;
      if (!is_below_brought) continue;
      if (is_brought && !shows_all_its_files(layer, content_of(layer.path)))
        throw Error(Error::kCorrupt, "{:.200} is not a raw or a plain qcow2 image", name);
      if (is_brought && layer.header && content_of(layer.path) != layer.path)
        headers.emplace_back(content_of(layer.path), *layer.header);
      if (!layer.is_named_by_header) continue;
      std::string reason = why_forbidden("read " + name, allowed);
      if (!reason.empty()) throw Error(Error::kCorrupt, "this host {}", reason);
      reason = neighbours.why_taken("base " + name, allowed);
      if (!reason.empty()) throw Error(Error::kCorrupt, "{}", reason);
    }
  }
  return headers;
}

void check_same_headers(const Headers& checked) {
  for (const auto& [path, header] : checked) {
    if (header_of(path) == header) continue;
    throw Error(Error::kCorrupt, "the header of {:.200} has got another size or other files",
                path.string());
  }
}

}  // namespace gangway::libvirt

#include "libvirt/migration/image_links.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <iomanip>
#include <ranges>
#include <set>
#include <sstream>
#include <thread>

#include "base/absent.h"
#include "disks/custody.h"
#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"
#include "libvirt/storage/as_owner.h"
#include "libvirt/storage/detached.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStorageTimeout = 5s;

struct Image {
  FileId id;
  bool owns_link = false;
  bool is_squashed = false;  // so only its owner can reach it
  uid_t user = 0;
  gid_t group = 0;
  std::string path;
  std::string link;
  unsigned index = 0;  // see indexes_in(); 0 if it is not known

  // Where the file that has taken its path waits.
  Path aside() const {
    return Path(path).replace_filename(Path(link).filename().native() + "-replacement");
  }
  // Where it can get no link, this empty file shows a destination that it has the same storage.
  std::string witness() const { return link + "-witness"; }
  std::unique_ptr<AsOwner> act_as_owner() const {
    return is_squashed ? std::make_unique<AsOwner>(user, group) : nullptr;
  }
};

// Storage that fails gives QEMU no other file either.
bool has_lost_its_path(const Image& image) {
  refresh_names(image.path);
  struct stat status{};
  if (::stat(image.path.c_str(), &status) != 0) return errno == ENOENT;
  return FileId(status.st_dev, status.st_ino) != image.id;
}

bool has_link(const Image& image) {
  struct stat status{};
  return ::lstat(image.link.c_str(), &status) == 0 &&
         FileId(status.st_dev, status.st_ino) == image.id;
}

// It keeps a link that has become the image's last name since anybody looked.
void remove_link(const Image& image) {
  struct statx status{};
  ::statx(AT_FDCWD, image.link.c_str(), AT_STATX_FORCE_SYNC | AT_SYMLINK_NOFOLLOW, STATX_NLINK,
          &status);
  if (status.stx_nlink > 1) ::unlink(image.link.c_str());
}

// As after put_in_place() across file systems, or if an administrator has pointed the disk at it.
bool is_reached_through_link(const Image& image) {
  std::error_code unseen;
  return fs::canonical(image.path, unseen) == image.link;
}

bool has_aside(const Image& image) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(image.aside(), ignored));
}

bool writes_to(const guest::Process& qemu, const std::optional<FileId>& id) {
  bool writes = false;
  guest::procfs::visit_descriptors(
      qemu.pid(), [&](const std::string& path, const struct statx& status) {
        if (id != FileId(makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
          return;
        std::error_code closed;
        const fs::perms mode = fs::symlink_status(path, closed).permissions();
        writes |= !closed && (mode & fs::perms::owner_write) != fs::perms::none;
      });
  return writes && qemu.is_alive();
}

// Or it would be taken for one that has replaced the image in this attempt, and get its path.
void rename_old_aside(const Image& image) {
  const auto status = stat_if_visible(image.aside(), AT_SYMLINK_NOFOLLOW);
  if (!status) return;
  const std::string name = fmt::format("{}-{}", image.aside().string(), status->st_ino);
  if (::rename(image.aside().c_str(), name.c_str()) != 0)
    throw system_error("renaming " + image.aside().string());
}

// The name of its link still lacks the tag.
Image image_at(const Path& path, const struct stat& status, const std::string& uuid,
               bool is_squashed) {
  Image image{.id = {status.st_dev, status.st_ino},
              .is_squashed = is_squashed,
              .user = status.st_uid,
              .group = status.st_gid,
              .path = path};
  const auto owner = image.act_as_owner();
  std::error_code unseen;
  const Path real = fs::canonical(path, unseen);
  image.link =
      (unseen ? path : real).parent_path() / fmt::format(".gangway-{}-{}", uuid, status.st_ino);
  return image;
}

std::vector<Image> read_images(const Path& list) {
  std::vector<Image> images;
  std::istringstream lines(read_or_absent(list).value_or(""));
  for (Image each; lines >> each.id.first >> each.id.second >> each.owns_link >> each.is_squashed >>
                   each.user >> each.group >> std::quoted(each.path) >> std::quoted(each.link) >>
                   each.index;) {
    images.push_back(each);
  }
  return images;
}

// Those of any move. One stays if the image has lost its path, or is reached through it.
void remove_spare_links(Image image) {
  const auto owner = image.act_as_owner();
  const Path untagged = image.link;
  std::error_code unseen;
  for (const Path& each : fs::directory_iterator(untagged.parent_path(), unseen)) {
    image.link = each;
    if (image.link.starts_with(untagged.native()) && !has_lost_its_path(image) && has_link(image) &&
        !has_aside(image) && !is_reached_through_link(image))
      remove_link(image);
  }
}

void remove_links_of(virConnectPtr connection, const std::string& uuid) {
  const DomainHandle handle = find_domain(connection, uuid);
  if (!handle) return;
  const pugi::xml_document xml = xml_without_waiting(handle);
  const pugi::xml_node domain = xml.first_child();
  std::vector<Path> paths;
  for (const pugi::xpath_node& found : domain.select_nodes(
           "devices/disk[not(readonly)]/source/descendant-or-self::source[@file|@volume]")) {
    const pugi::xml_node source = found.node();
    paths.push_back(source.attribute("volume") ? path_of_volume(connection, source)
                                               : Path(source.attribute("file").value()));
  }
  for (const auto& [path, is_written] : find_data_files(connection, domain)) paths.push_back(path);
  for (const Path& path : paths) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink < 2)
      continue;
    remove_spare_links(image_at(path, status, uuid, ::access(path.c_str(), W_OK) != 0));
  }
}

}  // namespace

struct ImageLinks::State {
  const Path list;
  const std::string uuid;
  const std::string name;
  const guest::Process qemu;
  std::mutex mutex;                    // for the list, and the next two
  std::map<FileId, File> descriptors;  // they keep the images that have no link
  std::set<FileId> put_back;           // by this daemon

  std::vector<Image> read() const { return read_images(list); }

  void write(const std::vector<Image>& images) const {
    std::ostringstream text;
    for (const Image& each : images) {
      text << each.id.first << ' ' << each.id.second << ' ' << each.owns_link << ' '
           << each.is_squashed << ' ' << each.user << ' ' << each.group << ' '
           << std::quoted(each.path) << ' ' << std::quoted(each.link) << ' ' << each.index << '\n';
    }
    replace_unsynced_file(list, text.str());
  }

  // Whether libvirt has taken the image from its disk on purpose, as it may while no daemon runs.
  bool is_retired(const Image& image) const {
    const auto indexes = image.index == 0 ? std::nullopt : indexes_in(name, qemu);
    return indexes && std::ranges::count(std::views::values(*indexes), image.index) == 0;
  }

  // It does nothing if QEMU will not open the path again, or already writes to the other file.
  bool put_in_place(const Image& image) try {
    auto owner = image.act_as_owner();
    if (!has_lost_its_path(image)) return true;
    if (const auto hidden = disks::find_hidden(image.path, image.id.second)) {
      if (::renameat2(AT_FDCWD, hidden->c_str(), AT_FDCWD, image.path.c_str(), RENAME_NOREPLACE) ==
          0)
        return true;
    }
    const std::optional<FileId> other = file_id(image.path);
    owner.reset();
    if (is_retired(image)) return true;
    const bool is_another_disk = std::ranges::count(read(), other, &Image::id) != 0;
    if (!qemu.is_alive() || (!is_another_disk && writes_to(qemu, other))) return true;
    if (writes_to(qemu, image.id)) return true;
    owner = image.act_as_owner();
    if (!has_link(image)) return false;
    if (::rename(image.path.c_str(), image.aside().c_str()) != 0 && errno != ENOENT) return false;
    put_back.insert(image.id);
    // The path may have been a symbolic link into another file system.
    return ::link(image.link.c_str(), image.path.c_str()) == 0 ||
           ::symlink(image.link.c_str(), image.path.c_str()) == 0;
  } catch (const Error& error) {
    spdlog::error("putting an image back at its path: {}: uuid={}", error.what(), uuid);
    return false;
  }

  // A source puts an image back only for a guest that stays. Its QEMU may have been ending then.
  bool was_put_back_in_vain(const Image& image) const {
    if (!image.owns_link || !put_back.contains(image.id)) return false;
    for (const Time deadline = now() + 1s; qemu.is_alive() && now() < deadline;)
      std::this_thread::sleep_for(10ms);
    return !qemu.is_alive();
  }

  // Returns false if QEMU writes to another file in its place.
  bool settle(const Image& image, bool is_guest_here) {
    auto owner = image.act_as_owner();
    if (is_guest_here || image.owns_link) ::unlink(image.witness().c_str());
    const bool is_in_place = !has_lost_its_path(image);
    const bool is_aside = has_aside(image), is_linked = has_link(image);
    if (!is_aside && (is_in_place || disks::find_hidden(image.path, image.id.second))) {
      const bool is_spare = is_guest_here || image.owns_link;
      if (is_spare && is_linked && !is_reached_through_link(image)) remove_link(image);
      return true;
    }
    Path other = is_aside ? image.aside() : Path(image.path);
    const std::optional<FileId> other_id = file_id(other);
    owner.reset();
    if (is_retired(image)) {
      spdlog::warn(
          "the domain has been given another image since a move began, and no longer writes to "
          "the one that was at {}. Delete {}* if you do not need that one: uuid={}",
          image.path, image.link, uuid);
      return true;
    }
    const bool has_own = writes_to(qemu, image.id);
    const bool is_lost = !has_own && writes_to(qemu, other_id);
    const bool gives_path = is_aside && is_in_place && (has_own || was_put_back_in_vain(image));
    owner = image.act_as_owner();
    if (gives_path && ::rename(other.c_str(), image.path.c_str()) == 0) other = image.path;
    std::string kept = is_linked ? image.link : "on its source, if anywhere";
    if (!is_linked && descriptors.contains(image.id)) {
      // This one is never closed, since the image may have no name left.
      kept = fmt::format("/proc/{}/fd/{} until this daemon ends", ::getpid(),
                         ::fcntl(descriptors[image.id].descriptor(), F_DUPFD_CLOEXEC, 0));
    }
    const char* warning = is_lost ? ". QEMU has opened that one, so do not resume the domain"
                          : qemu.is_alive() ? ""
                                            : ". The domain has stopped, and if a block job had "
                                              "ended before that, its own image is out of date";
    spdlog::error(
        "{} was replaced or deleted during a move. The guest's own image is {}, and the "
        "other file is {}{}: uuid={}",
        image.path, kept, other_id ? other.string() : "gone", warning, uuid);
    return !is_lost;
  }
};

ImageLinks::ImageLinks(const Path& notes, const proto::LibvirtDomain& domain, guest::Process qemu)
    : state_(std::make_shared<State>(notes / "images", domain.uuid(), domain.name(),
                                     std::move(qemu))) {}

// A block device is left out, since QEMU has its own node for it.
std::vector<uint64_t> ImageLinks::list(const std::vector<OpenDisk>& disks, uint64_t tag,
                                       bool makes_links) const {
  const auto linked = std::make_shared<std::vector<uint64_t>>();
  const auto is_listed = run([disks, tag, makes_links, linked](State& state) {
    std::vector<Image> images;
    auto indexes = indexes_in(state.name, state.qemu);
    for (const OpenDisk& disk : disks) {
      if (!disk.facts.written() || disk.path.empty()) continue;
      File file = File::open(disk.descriptor, O_PATH);
      struct stat status{};
      if (::fstat(file.descriptor(), &status) != 0)
        throw system_error("looking at " + disk.path.string());
      if (!S_ISREG(status.st_mode)) continue;
      const bool is_squashed = ::access(disk.descriptor.c_str(), W_OK) != 0;
      Image& image = images.emplace_back(image_at(disk.path, status, state.uuid, is_squashed));
      image.link += fmt::format("-{:016x}", tag);
      image.owns_link = makes_links;
      if (indexes) image.index = (*indexes)[disk.target];
      const auto owner = image.act_as_owner();
      if (makes_links) rename_old_aside(image);
      if (makes_links) state.descriptors[image.id] = std::move(file);
    }
    if (images.empty()) return true;
    state.write(images);
    for (const Image& image : makes_links ? images : std::vector<Image>()) {
      const auto owner = image.act_as_owner();
      // Not from its descriptor, which is of a mount in QEMU's own namespace.
      const bool is_made = ::linkat(AT_FDCWD, image.path.c_str(), AT_FDCWD, image.link.c_str(),
                                    AT_SYMLINK_FOLLOW) == 0;
      const bool is_linked = has_link(image);
      if (is_made && !is_linked) ::unlink(image.link.c_str());
      if (is_linked ||
          (!is_made && File(::open(image.witness().c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600))))
        linked->push_back(image.id.second);
    }
    return true;
  });
  if (!is_listed) throw Error(Error::kFailed, "the storage of its disks does not answer");
  return *linked;
}

// A local file's identity is exact without that.
void ImageLinks::check_seen(const std::set<uint64_t>& linked) const {
  if (linked.empty()) return;
  const auto has_answered = run([linked](State& state) {
    for (const Image& image : state.read()) {
      if (!linked.contains(image.id.second) || is_on_local_storage(image.path)) continue;
      const auto owner = image.act_as_owner();
      if (has_link(image) || disks::find_hidden(image.path, image.id.second) ||
          stat_if_visible(image.witness(), AT_SYMLINK_NOFOLLOW)) {
        continue;
      }
      throw Error(Error::kNoRoom,
                  "the destination would give it another disk: its {:.200} lacks the link that the "
                  "source has just made, so it may be on a mirror of the source's storage",
                  image.path);
    }
    return true;
  });
  if (!has_answered) throw Error(Error::kFailed, "the storage of its disks does not answer");
}

// Storage that does not answer keeps QEMU from opening anything too.
bool ImageLinks::put_back() const try {
  if (!stat_or_absent(state_->list)) return true;
  return run([](State& state) {
           bool are_back = true;
           for (const Image& image : state.read()) are_back &= state.put_in_place(image);
           return are_back;
         })
      .value_or(true);
} catch (const Error& error) {
  spdlog::warn("reading the list of its images: {}: uuid={}", error.what(), state_->uuid);
  return true;  // settle() finds out if QEMU gets another file
}

bool ImageLinks::settle(bool is_guest_here) const try {
  if (!stat_or_absent(state_->list)) return true;
  return run([images = state_->read(), is_guest_here](State& state) {
           bool are_own = true;
           for (const Image& image : images) are_own &= state.settle(image, is_guest_here);
           ::unlink(state.list.c_str());
           state.descriptors.clear();
           state.put_back.clear();
           return are_own;
         })
      .value_or(true);
} catch (const Error& error) {
  spdlog::warn("{}; the links to its images stay: uuid={}", error.what(), state_->uuid);
  return true;
}

// The work has a thread of its own, since storage that hangs would never let it go.
std::optional<bool> ImageLinks::run(std::function<bool(State&)> work) const {
  std::future<bool> result = run_detached([state = state_, work = std::move(work)] {
    const std::lock_guard lock(state->mutex);
    return work(*state);
  });
  if (result.wait_for(kStorageTimeout) != std::future_status::ready) return std::nullopt;
  return result.get();
}

// Its connection is its own, so that storage that hangs holds up no other call about the domain.
void remove_left_links(const std::string& uri, const proto::LibvirtDomain& domain) try {
  if (read_status(domain.name()).select_node("domstatus/domain/devices[not(disk)]")) return;
  Connection(uri).call("looking for links that a move has left", domain.uuid(), kStorageTimeout,
                       [uuid = domain.uuid()](virConnectPtr to) { remove_links_of(to, uuid); });
} catch (const Error& error) {
  spdlog::warn("{}: uuid={}", error.what(), domain.uuid());
}

}  // namespace gangway::libvirt

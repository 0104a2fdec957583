#include "guest/libvirt/migration/own_images.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <iomanip>
#include <sstream>
#include <thread>

#include "guest/libvirt/as_owner.h"
#include "guest/libvirt/definition/storage.h"
#include "guest/process/procfs.h"

namespace gangway::guest::libvirt {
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

  // Where the file that has taken its path waits.
  Path aside() const {
    return Path(path).replace_filename(Path(link).filename().native() + "-replacement");
  }
  std::unique_ptr<AsOwner> act_as_owner() const {
    return is_squashed ? std::make_unique<AsOwner>(user, group) : nullptr;
  }
};

// It opens the path, since an NFS client may answer a stat() from its cache for a minute. Storage
// that fails gives QEMU no other file either.
bool has_lost_its_path(const Image& image) {
  const File file(::open(image.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  struct stat status{};
  if (::stat(image.path.c_str(), &status) != 0) return errno == ENOENT;
  return FileId(status.st_dev, status.st_ino) != image.id;
}

bool has_link(const Image& image) {
  struct stat status{};
  return ::lstat(image.link.c_str(), &status) == 0 &&
         FileId(status.st_dev, status.st_ino) == image.id;
}

bool has_aside(const Image& image) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(image.aside(), ignored));
}

bool writes_to(const Process& qemu, const std::optional<FileId>& id) {
  bool writes = false;
  procfs::visit_descriptors(qemu.pid(), [&](const std::string& path, const struct statx& status) {
    if (id != FileId(makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino)) return;
    std::error_code closed;
    const fs::perms mode = fs::symlink_status(path, closed).permissions();
    writes |= !closed && (mode & fs::perms::owner_write) != fs::perms::none;
  });
  return writes && qemu.is_alive();
}

// It does nothing for an image that `qemu`, if there is one, still writes to.
bool put_in_place(const Image& image, const Process* qemu) {
  auto owner = image.act_as_owner();
  if (!has_lost_its_path(image)) return true;
  owner.reset();
  if (qemu != nullptr && writes_to(*qemu, image.id)) return true;
  owner = image.act_as_owner();
  if (!has_link(image)) return false;
  if (::rename(image.path.c_str(), image.aside().c_str()) != 0 && errno != ENOENT) return false;
  // The path may have been a symbolic link into another file system.
  return ::link(image.link.c_str(), image.path.c_str()) == 0 ||
         ::symlink(image.link.c_str(), image.path.c_str()) == 0;
}

}  // namespace

struct OwnImages::State {
  const Path list;
  const std::string uuid;
  const Process qemu;
  std::mutex mutex;                    // for the list, and the next
  std::map<FileId, File> descriptors;  // they keep the images that have no link

  std::vector<Image> read() const {
    std::vector<Image> images;
    std::ifstream lines(list);
    for (Image each; lines >> each.id.first >> each.id.second >> each.owns_link >>
                     each.is_squashed >> each.user >> each.group >> std::quoted(each.path) >>
                     std::quoted(each.link);) {
      images.push_back(each);
    }
    return images;
  }

  void write(const std::vector<Image>& images) const {
    std::ostringstream text;
    for (const Image& each : images) {
      text << each.id.first << ' ' << each.id.second << ' ' << each.owns_link << ' '
           << each.is_squashed << ' ' << each.user << ' ' << each.group << ' '
           << std::quoted(each.path) << ' ' << std::quoted(each.link) << '\n';
    }
    replace_unsynced_file(list, text.str());
  }

  // Returns false if QEMU writes to another file in its place.
  bool settle(const Image& image) {
    auto owner = image.act_as_owner();
    const bool is_in_place = !has_lost_its_path(image);
    const bool is_aside = has_aside(image), is_linked = has_link(image);
    if (is_in_place && !is_aside) {
      if (image.owns_link && is_linked) ::unlink(image.link.c_str());
      return true;
    }
    Path other = is_aside ? image.aside() : Path(image.path);
    const std::optional<FileId> other_id = file_id(other);
    owner.reset();
    const bool has_own = writes_to(qemu, image.id);
    const bool is_lost = !has_own && writes_to(qemu, other_id);
    owner = image.act_as_owner();
    if (has_own && is_aside && is_in_place && ::rename(other.c_str(), image.path.c_str()) == 0) {
      other = image.path;
    }
    std::string kept = is_linked ? image.link : "on its source, if anywhere";
    if (!is_linked && descriptors.contains(image.id)) {
      // This one is never closed, since the image may have no name left.
      kept = fmt::format("/proc/{}/fd/{} until this daemon ends", ::getpid(),
                         ::fcntl(descriptors[image.id].descriptor(), F_DUPFD_CLOEXEC, 0));
    }
    spdlog::error(
        "{} was replaced or deleted during a move. The guest's own image is {}, and the "
        "other file is {}{}: uuid={}",
        image.path, kept, other_id ? other.string() : "gone",
        is_lost ? ". QEMU has opened that one, so do not resume the domain" : "", uuid);
    return !is_lost;
  }
};

OwnImages::OwnImages(const Path& directory, std::string uuid, Process qemu)
    : state_(std::make_shared<State>(directory / "images", std::move(uuid), std::move(qemu))) {}

// A block device is left out, since QEMU has its own node for it.
void OwnImages::list(const std::vector<OpenDisk>& disks, bool makes_links) const {
  const auto is_listed = run([disks, makes_links](State& state) {
    std::vector<Image> images;
    for (const OpenDisk& disk : disks) {
      if (!disk.facts.written() || disk.path.empty()) continue;
      File file = File::open(disk.descriptor, O_PATH);
      struct stat status{};
      if (::fstat(file.descriptor(), &status) != 0 || !S_ISREG(status.st_mode)) continue;
      Image& image = images.emplace_back(FileId(status.st_dev, status.st_ino), makes_links,
                                         ::access(disk.descriptor.c_str(), W_OK) != 0,
                                         status.st_uid, status.st_gid, disk.path);
      const auto owner = image.act_as_owner();
      std::error_code unseen;
      const Path real = fs::canonical(disk.path, unseen);
      image.link = (unseen ? disk.path : real).parent_path() /
                   fmt::format(".gangway-{}-{}", state.uuid, status.st_ino);
      if (makes_links) state.descriptors[image.id] = std::move(file);
    }
    if (images.empty()) return true;
    state.write(images);
    for (const Image& image : makes_links ? images : std::vector<Image>()) {
      const auto owner = image.act_as_owner();
      // Not from its descriptor, which is of a mount in QEMU's own namespace.
      const bool is_made = ::linkat(AT_FDCWD, image.path.c_str(), AT_FDCWD, image.link.c_str(),
                                    AT_SYMLINK_FOLLOW) == 0;
      if (is_made && !has_link(image)) ::unlink(image.link.c_str());
    }
    return true;
  });
  if (!is_listed) throw Error(Error::kFailed, "the storage of its disks does not answer");
}

// Storage that does not answer keeps QEMU from opening anything too.
bool OwnImages::put_back(bool is_saving) const {
  if (::access(state_->list.c_str(), F_OK) != 0) return true;
  return run([is_saving](State& state) {
           bool are_back = true;
           for (const Image& image : state.read())
             are_back &= put_in_place(image, is_saving ? nullptr : &state.qemu);
           return are_back;
         })
      .value_or(true);
}

bool OwnImages::settle() const {
  if (::access(state_->list.c_str(), F_OK) != 0) return true;
  return run([images = state_->read()](State& state) {
           bool are_own = true;
           for (const Image& image : images) are_own &= state.settle(image);
           ::unlink(state.list.c_str());
           state.descriptors.clear();
           return are_own;
         })
      .value_or(true);
}

// The work has a thread of its own, since storage that hangs would never let it go.
std::optional<bool> OwnImages::run(std::function<bool(State&)> work) const {
  std::packaged_task task([state = state_, work = std::move(work)] {
    const std::lock_guard lock(state->mutex);
    return work(*state);
  });
  std::future<bool> result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(kStorageTimeout) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace gangway::guest::libvirt

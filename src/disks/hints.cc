#include "disks/hints.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/error.h"
#include "base/guarded_file.h"
#include "disks/custody.h"
#include "disks/old_copies.h"
#include "disks/space.h"

namespace gangway::disks {
namespace {

std::string start_of_hints(std::string_view gang) {
  return fmt::format("{}-{:08x}-", kOwnPrefix, static_cast<uint32_t>(page::hash_text(gang)));
}

bool can_be_reused(const File& found, const Place& place, dev_t file_system) {
  const Image image(found, place.path, O_RDONLY);
  const struct stat status = image.status();
  return status.st_dev == file_system && status.st_nlink == 1 && status.st_uid == ::geteuid() &&
         (status.st_mode & 077) == 0 && !image.is_open_for_writing();
}

// libvirt counts a file's users in its attributes. A copy that keeps them would keep QEMU's owner.
bool make_private(const File& found) {
  const Path open = name_of_open(found);
  struct stat status{};
  if (::fstat(found.descriptor(), &status) != 0 || status.st_nlink != 1) return false;
  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max<ssize_t>(::listxattr(open.c_str(), names.data(), names.size()), 0));
  for (size_t at = 0; at < names.size(); at += std::strlen(&names[at]) + 1) {
    if (!std::string_view(&names[at]).starts_with("security.") &&
        ::removexattr(open.c_str(), &names[at]) != 0) {
      return false;
    }
  }
  return ::chown(open.c_str(), ::geteuid(), ::getegid()) == 0 && ::chmod(open.c_str(), 0600) == 0;
}

std::string name_for(std::string_view key, const Path& path) {
  return fmt::format("{}-{}{}", key, shortened(path.filename()), kHint);
}

// It empties each first, since a file that is still open for reading would keep its room. `kept` is
// on the file system, and may be a hint.
std::vector<Path> remove_idle_hints(const Directories& directories, const File& kept,
                                    uint64_t until_room) {
  struct stat own{};
  if (::fstat(kept.descriptor(), &own) != 0) throw system_error("looking for unused copies");
  std::vector<Path> removed;
  for (const Place& hint : directories.own_files(kHint)) {
    const File found = find_regular_file(hint);
    if (!found || !can_be_reused(found, hint, own.st_dev)) continue;
    const Image idle(found, hint.path, O_RDWR);
    if (idle.status().st_ino == own.st_ino) continue;
    hint.remove();
    removed.push_back(hint.path);
    if (idle.status().st_nlink == 0 && ::ftruncate(idle.file().descriptor(), 0) != 0)
      throw system_error("emptying " + hint.path.string());
    if (has_room(kept, until_room)) break;
  }
  return removed;
}

}  // namespace

std::string hint_key(std::string_view gang, const proto::GuestDefinition& guest, int file) {
  const proto::LibvirtDomain::LocalFile& local = guest.libvirt().local_files(file);
  const std::string key = fmt::format("{}{}{}{}{}", local.path(), '\0',
                                      local.is_written() ? guest.libvirt().uuid() : "", '\0',
                                      guest.isolated() ? "tenant " + guest.tenant() : "");
  return fmt::format("{}{:016x}", start_of_hints(gang),
                     load<uint64_t>(page::sha256(as_bytes(key)).bytes.data()));
}

std::string hint_name(std::string_view gang, const proto::GuestDefinition& guest, int file) {
  return name_for(hint_key(gang, guest, file), guest.libvirt().local_files(file).path());
}

// Another host may have chosen the key.
bool has_hint(const Directories& directories, const Path& path, std::string_view key) {
  if (!key.starts_with(kOwnPrefix) || key.find_first_of(std::string_view("/\0", 2)) != key.npos)
    return false;
  for (Path below = path; directories.contain(below); below = below.parent_path()) {
    const std::optional<Place> found = directories.find(below);
    if (found && found->beside(name_for(key, path)).status()) return true;
  }
  return false;
}

bool is_hint_of(const Path& hint, std::string_view gang) {
  return hint.filename().native().starts_with(start_of_hints(gang));
}

Hint open_hint(const Directories& directories, const Path& path, const std::string& name) {
  std::optional<Place> nearest;
  struct stat directory{};
  for (Path below = path; directories.contain(below); below = below.parent_path()) {
    const std::optional<Place> found = directories.find(below);
    if (!found) continue;
    const Place place = found->beside(name);
    if (!nearest) {
      nearest.emplace(place);
      if (::fstat(place.directory->descriptor(), &directory) != 0)
        throw system_error("looking at the directory of " + path.string());
    }
    File file = find_regular_file(place);
    if (file && can_be_reused(file, place, directory.st_dev)) return {place, std::move(file)};
    if (place.status()) place.remove();
  }
  if (!nearest)
    throw Error(Error::kDenied, "{:.200} is not in guests.disk_directories", path.string());
  File made(::openat(nearest->directory->descriptor(), name.c_str(),
                     O_CREAT | O_EXCL | O_RDONLY | O_CLOEXEC, 0600));
  if (!made) throw system_error("making a file for " + path.string());
  return {*nearest, std::move(made)};
}

uint64_t bytes_in_hints(const Directories& directories, const File& file) {
  struct stat own{};
  if (::fstat(file.descriptor(), &own) != 0) return 0;
  uint64_t bytes = 0;
  for (const Place& hint : directories.own_files(kHint)) {
    const auto status = hint.status();
    if (status && status->st_dev == own.st_dev) bytes += status->st_blocks * S_BLKSIZE;
  }
  return bytes;
}

void free_room(const Directories& directories, const Image& own_hint, uint64_t bytes) {
  if (!has_room(own_hint.file(), bytes)) remove_idle_hints(directories, own_hint.file(), bytes);
}

// A staging may fill it up to the reserve, and must not be erased for a guest's next write.
std::vector<Path> free_nearly_full(const Directories& directories, const Path& near) {
  const File directory = File::open(directories.on_host(near), O_RDONLY | O_DIRECTORY);
  const Space space = space_around(directory, near);
  if (space.free >= space.reserve / 2) return {};
  return remove_idle_hints(directories, directory, 0);
}

void take_back_as_hint(const Place& place, const struct stat& placed, const std::string& name) {
  const File found = find_regular_file(place);
  if (!found) return;
  const Image image(found, place.path, O_RDONLY);
  const struct stat status = image.status();
  if (version_of(status) != version_of(placed) || status.st_nlink != 1 ||
      image.is_open_for_writing())
    return;
  const Place hint = place.beside(name);
  if (hint.status()) hint.remove();
  if (place.rename_to(hint) && !make_private(found)) hint.remove();
}

bool give_up_old_copies(const Directories& directories, const Hint& own_hint, const Path& path,
                        const std::string& uuid, const std::string& sender, uint64_t lacking,
                        uint64_t promised) {
  if (has_room(own_hint.file, promised + lacking)) return false;
  std::vector<OldCopy> own = old_copies_at(directories, path);
  std::erase_if(own, [&](const OldCopy& old) {
    return old.uuid != uuid || bytes_in({old}, own_hint.file) == 0 || is_in_use(old);
  });
  const uint64_t freed = std::min(bytes_in(own, own_hint.file), lacking);
  if (!has_room(own_hint.file, promised + lacking - freed)) return false;
  const auto reused = std::ranges::find(own, sender, &OldCopy::new_host);
  for (auto old = own.begin(); old != own.end(); ++old) {
    if (old != reused) old->place.remove();
  }
  if (const auto status = reused != own.end() ? reused->place.status() : std::nullopt) {
    own_hint.place.remove();
    take_back_as_hint(reused->place, *status, own_hint.place.name);
  }
  return true;
}

// Until it has lost its other names and its owner, such a hint is never used.
void give_up_as_hints(const Directories& directories, std::string_view gang, uint64_t move,
                      const proto::GuestDefinition& guest) {
  const proto::LibvirtDomain& domain = guest.libvirt();
  const Custody custody(directories, move, domain);
  custody.take_names_back();
  std::vector<std::pair<Place, File>> hints;
  for (int i = 0; i < domain.local_files_size(); ++i) {
    const std::optional<Place> hidden = find_hidden_copy(directories, move, domain, i);
    if (!hidden) continue;
    try {
      const Place hint = hidden->beside(hint_name(gang, guest, i));
      Image copy(find_regular_file(*hidden), hidden->path, O_RDONLY);
      if (hint.link_from(copy.file())) hints.emplace_back(hint, find_regular_file(hint));
    } catch (const Error&) {
      continue;  // as on a full disk. The copy must go all the same
    }
  }
  custody.give_up(Custody::Fate::kRemoved);
  for (const auto& [hint, found] : hints) {
    if (!make_private(found)) hint.remove();
  }
}

}  // namespace gangway::disks

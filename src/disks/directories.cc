#include "disks/directories.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/guarded_file.h"
#include "base/units.h"
#include "disks/space.h"
#include "proto/disks.pb.h"

namespace gangway::disks {
namespace {

constexpr int kAsDirectory = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

bool is_plain(const Path& path) {
  return path.is_absolute() && path.has_filename() &&
         path.native() == path.lexically_normal().native() &&
         path.native().find('\0') == std::string::npos;
}

void make_directory(const File& above, const Path& name, const proto::FileOwner& owner) {
  if (::mkdirat(above.descriptor(), name.c_str(), 0700) != 0) {
    if (errno == EEXIST) return;
    throw system_error("making the directory " + name.string());
  }
  const File made(::openat(above.descriptor(), name.c_str(), kAsDirectory | O_NOFOLLOW));
  if (::fchown(made.descriptor(), owner.user(), owner.group()) != 0 ||
      ::fchmod(made.descriptor(), owner.mode() & 0775) != 0) {
    throw system_error("setting the owner of the directory " + name.string());
  }
  sync_whole(made, name);
  sync_whole(above, name);
}

}  // namespace

// This cuts no letter of UTF-8 in two.
std::string shortened(std::string name, size_t max_bytes) {
  size_t end = std::min(name.size(), max_bytes);
  while (end > 0 && (name[end] & 0xc0) == 0x80) --end;
  name.resize(end);
  return name;
}

void sync_whole(const File& file, const Path& name) {
  if (::fsync(file.descriptor()) != 0) throw system_error("syncing " + name.string());
}

std::optional<struct stat> Place::status() const {
  struct stat found{};
  if (::fstatat(directory->descriptor(), name.c_str(), &found, AT_SYMLINK_NOFOLLOW) == 0)
    return found;
  if (errno == ENOENT) return std::nullopt;
  throw system_error("looking at " + path.string());
}

Place Place::beside(std::string_view other_name) const {
  return {directory, path.parent_path() / other_name};
}

bool Place::rename_to(const Place& other) const {
  if (::renameat2(directory->descriptor(), name.c_str(), directory->descriptor(),
                  other.name.c_str(), RENAME_NOREPLACE) != 0) {
    if (errno == EEXIST) return false;
    throw system_error(fmt::format("renaming {} to {}", path.string(), other.name));
  }
  sync_whole(*directory, path);
  return true;
}

bool Place::link_from(const File& unnamed) const {
  if (::linkat(AT_FDCWD, name_of_open(unnamed).c_str(), directory->descriptor(), name.c_str(),
               AT_SYMLINK_FOLLOW) != 0) {
    if (errno == EEXIST) return false;
    throw system_error("making " + path.string());
  }
  try {
    sync_whole(unnamed, path);
    sync_whole(*directory, path);
  } catch (const Error&) {
    ::unlinkat(directory->descriptor(), name.c_str(), 0);  // or a later move would rely on it
    throw;
  }
  return true;
}

void Place::remove() const {
  if (::unlinkat(directory->descriptor(), name.c_str(), 0) != 0 && errno != ENOENT)
    throw system_error("removing " + path.string());
  sync_whole(*directory, path);
}

Directories::Directories(std::vector<Path> paths, Path root)
    : paths_(std::move(paths)), root_(std::move(root)) {
  for (Path& path : paths_) {
    const Path given = std::exchange(path, (path / "").lexically_normal().parent_path());
    if (!is_plain(path)) {
      throw Error(Error::kInvalid, "\"{}\" is not the absolute path of a directory below /",
                  given.string());
    }
  }
}

// The innermost counts, since the way to it may be a link.
const Path* Directories::top_of(const Path& path) const {
  const auto is_own = [](const Path& part) { return part.native().starts_with(kOwnPrefix); };
  if (!is_plain(path) || std::ranges::any_of(path, is_own)) return nullptr;
  const Path* found = nullptr;
  for (const Path& top : paths_) {
    if (path.native().starts_with(top.native() + '/') && (found == nullptr || *found < top))
      found = &top;
  }
  return found;
}

std::pair<File, bool> Directories::descend(const Path& path,
                                           const proto::FileFacts* of_new_directories) const {
  const Path* top = top_of(path);
  if (top == nullptr)
    throw Error(Error::kDenied, "{:.200} is not in guests.disk_directories", path.string());
  Path at = *top;
  File directory = File::open(on_host(at), kAsDirectory);
  const Path below = path.lexically_relative(*top).parent_path();
  int levels = static_cast<int>(std::distance(below.begin(), below.end()));
  if (of_new_directories != nullptr && of_new_directories->directories_size() < levels)
    throw Error(Error::kDenied, "the owners of the directories of {:.200} are unknown",
                path.string());
  for (const Path& part : below) {
    at /= part;
    if (of_new_directories != nullptr)
      make_directory(directory, part, of_new_directories->directories(--levels));
    const int next = ::openat(directory.descriptor(), part.c_str(), kAsDirectory | O_NOFOLLOW);
    if (next < 0 && errno == ENOENT) return {std::move(directory), false};
    if (next < 0 && (errno == ELOOP || errno == ENOTDIR))
      throw Error(Error::kDenied, "{:.200} is a symbolic link, or no directory", at.string());
    if (next < 0) throw system_error("opening " + at.string());
    directory = File(next, at);
  }
  return {std::move(directory), true};
}

std::optional<Place> Directories::find(const Path& path) const {
  auto [directory, is_own] = descend(path, nullptr);
  if (!is_own) return std::nullopt;
  return Place{std::make_shared<File>(std::move(directory)), path};
}

Place Directories::make(const Path& path, const proto::FileFacts& of_new_directories) const {
  auto [directory, is_own] = descend(path, &of_new_directories);
  if (!is_own) throw Error(Error::kFailed, "the directory of {:.200} has gone", path.string());
  return {std::make_shared<File>(std::move(directory)), path};
}

File Directories::nearest_directory(const Path& path) const { return descend(path, nullptr).first; }

std::vector<Place> Directories::own_files(std::string_view extension) const {
  const std::string start = fmt::format("{}-", kOwnPrefix);
  std::vector<Place> found;
  for (const Path& top : paths_) {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator each(on_host(top), error), end; each != end;
         each.increment(error)) {
      const Path path = top / each->path().lexically_relative(on_host(top));
      if (!path.filename().native().starts_with(start) || path.extension() != extension) continue;
      const Path neighbour = path.parent_path() / "any";
      const std::optional<Place> place = contain(neighbour) ? find(neighbour) : std::nullopt;
      if (!place) continue;
      Place own = place->beside(path.filename().native());
      if (const auto status = own.status(); status && S_ISREG(status->st_mode))
        found.push_back(std::move(own));
    }
  }
  return found;
}

void require_room(const File& file, uint64_t bytes, const Path& for_path) {
  const auto [free, reserve] = space_around(file, for_path);
  if (free >= reserve && free - reserve >= bytes) return;
  throw Error(Error::kNoRoom,
              "has no room for {:.200}: it needs {} there and keeps {} in reserve, but {} are free",
              for_path.string(), format_bytes(bytes), format_bytes(reserve), format_bytes(free));
}

bool has_room(const File& file, uint64_t bytes) {
  try {
    require_room(file, bytes, "");
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace gangway::disks

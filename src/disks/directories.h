// The directories from which a host gives local files away, and into which it takes them:
// guests.disk_directories. Other hosts choose the paths, and QEMU's user can often write there. So
// no link below such a directory is followed. Any thread may call. The calls throw Error.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <vector>

#include "base/file.h"

namespace gangway::proto {
class FileFacts;
}

namespace gangway::disks {

constexpr std::string_view kOwnPrefix = ".gangway";  // no domain's file has such a name

// So that it can be a part of such a name, which has at most 255 bytes.
std::string shortened(std::string name, size_t max_bytes = 200);

// As File::sync(), but also its owner, its times and its count of links.
void sync_whole(const File& file, const Path& name);

// A name in an open directory. There may be no such file. The calls block.
struct Place {
  std::optional<struct stat> status() const;  // of a link itself
  Place beside(std::string_view other_name) const;
  // Neither replaces a file: they return false instead. Both sync the directory.
  bool rename_to(const Place& other) const;
  bool link_from(const File& unnamed) const;
  void remove() const;  // and syncs

  std::shared_ptr<const File> directory;
  Path path;
  std::string name = path.filename();
};

class Directories {
 public:
  Directories() = default;
  // Throws Error::kInvalid for a path that cannot be one. `root` is where this host's "/" is.
  explicit Directories(std::vector<Path> paths, Path root = "/");

  const std::vector<Path>& paths() const { return paths_; }
  bool contain(const Path& path) const { return top_of(path) != nullptr; }  // by its text alone
  Path on_host(const Path& path) const { return root_ / path.relative_path(); }

  // These block, and throw Error::kDenied for a path that is outside, or leads through a link.
  std::optional<Place> find(const Path& path) const;  // nothing if its directory is missing
  Place make(const Path& path, const proto::FileFacts& of_new_directories) const;
  File nearest_directory(const Path& path) const;  // the one that has it, or would have its own
  std::vector<Place> own_files(std::string_view extension) const;  // regular ones, at any depth

 private:
  const Path* top_of(const Path& path) const;
  // Returns the last directory that it has opened, and whether that is the path's own.
  std::pair<File, bool> descend(const Path& path, const proto::FileFacts* of_new_directories) const;

  std::vector<Path> paths_;
  Path root_ = "/";
};

// Throws Error::kNoRoom unless the file system of `file` keeps a reserve after taking those bytes.
// Its other guests' thin disks go on growing, and a guest whose disk is full is paused. The text
// completes "the host ...".
void require_room(const File& file, uint64_t bytes, const Path& for_path);
bool has_room(const File& file, uint64_t bytes);

}  // namespace gangway::disks

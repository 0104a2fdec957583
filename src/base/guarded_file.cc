#include "base/guarded_file.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "base/error.h"

namespace gangway {
namespace {

constexpr int kMaxLinks = 40;  // as in Linux

// Returns an empty path if this is no link. The owner and the target are those of one inode.
Path target_of(const Path& path) {
  const File link(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (!link || ::fstat(link.descriptor(), &status) != 0 || !S_ISLNK(status.st_mode)) return {};
  if (status.st_uid != 0 && status.st_uid != ::geteuid()) {
    throw Error(Error::kDenied, "{:.200} is a link that user {} has made, so it is not followed",
                path.string(), status.st_uid);
  }
  char target[PATH_MAX];
  const ssize_t size = ::readlinkat(link.descriptor(), "", target, sizeof target);
  if (size < 0) throw system_error("reading the link " + path.string());
  return std::string(target, size);
}

Path resolve(const Path& path, int& links) {
  Path real;
  for (const Path& part : path) {
    if (part == "..") {
      real = real.parent_path();
    } else if (const Path target = target_of(real / part); !target.empty()) {
      if (++links > kMaxLinks) throw Error(Error::kDenied, "{:.200} is a loop", path.string());
      real = resolve(real / target, links);
    } else if (part != "." && !part.empty()) {
      real /= part;
    }
  }
  return real;
}

}  // namespace

Path resolve_guarded(const Path& path) {
  int links = 0;
  return resolve(path, links);
}

File open_guarded(const Path& path, int flags) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const Path real = resolve_guarded(path);
  const File found(
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, real.c_str(), &how, sizeof how)));
  if (!found) throw system_error("opening " + path.string());
  if ((flags & O_DIRECTORY) == 0 && !is_regular_file(name_of_open(found)))
    throw Error(Error::kDenied, "{:.200} is not a regular file", path.string());
  const int descriptor = ::open(name_of_open(found).c_str(), flags | O_CLOEXEC);
  if (descriptor < 0) throw system_error("opening " + path.string());
  return File(descriptor, path);
}

Path name_of_open(const File& file) { return fmt::format("/proc/self/fd/{}", file.descriptor()); }

std::string read_guarded(const Path& path, size_t max_bytes) {
  const File file = open_guarded(path, O_RDONLY);
  const uint64_t size = file.size();
  if (size > max_bytes)
    throw Error(Error::kInvalid, "{:.200} has over {} bytes", path.string(), max_bytes);
  std::string content(size, 0);
  content.resize(file.read_at(0, {reinterpret_cast<uint8_t*>(content.data()), content.size()}));
  return content;
}

void replace_guarded(const Path& path, std::string_view content) {
  const File directory = open_guarded(path.parent_path(), O_RDONLY | O_DIRECTORY);
  try {
    replace_file(name_of_open(directory) / path.filename(), content);
  } catch (const Error& error) {
    throw Error(error.kind(), "writing {}: {}", path.string(), error.what());
  }
}

void remove_guarded(const Path& path) {
  const File directory = open_guarded(path.parent_path(), O_PATH | O_DIRECTORY);
  if (::unlinkat(directory.descriptor(), path.filename().c_str(), 0) != 0 && errno != ENOENT)
    throw system_error("removing " + path.string());
}

}  // namespace gangway

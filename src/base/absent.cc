#include "base/absent.h"

#include <fcntl.h>

namespace gangway {

void require_absent(int error, const Path& path) {
  if (error == ENOENT || error == ENOTDIR || error == ENAMETOOLONG || error == ELOOP) return;
  throw Error(Error::kUnknown, "looking at {:.200}: {}", path.string(),
              std::generic_category().message(error));
}

std::optional<struct stat> stat_or_absent(const Path& path, int flags) {
  struct stat status{};
  if (::fstatat(AT_FDCWD, path.c_str(), &status, flags) == 0) return status;
  require_absent(errno, path);
  return std::nullopt;
}

std::optional<struct stat> stat_if_visible(const Path& path, int flags) {
  struct stat status{};
  if (::fstatat(AT_FDCWD, path.c_str(), &status, flags) == 0) return status;
  if (errno != EACCES) require_absent(errno, path);
  return std::nullopt;
}

std::optional<std::string> read_or_absent(const Path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    require_absent(errno, path);
    return std::nullopt;
  }
  const File file(descriptor, path);
  std::string content;
  uint8_t block[16384];
  while (const size_t count = file.read_at(content.size(), block))
    content += as_text({block, count});
  return content;
}

std::vector<Path> list_or_absent(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator each(directory, error), end; !error && each != end;
       each.increment(error)) {
    paths.push_back(each->path());
  }
  if (error) require_absent(error.value(), directory);
  return paths;
}

}  // namespace gangway

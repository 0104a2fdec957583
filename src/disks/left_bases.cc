#include "disks/left_bases.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/xattr.h>

namespace gangway::disks {
namespace {

constexpr char kAttribute[] = "trusted.gangway.base-of";
constexpr size_t kMaxNoteBytes = 256;

// A file with a second name has been taken up by somebody.
std::string version_at(const Path& file) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 1)
    return "";
  return fmt::format("{} {} {}.{} ", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

}  // namespace

void note_base_of(const std::string& uuid, const Path& file) {
  const std::string version = version_at(file), note = version + uuid;
  if (!version.empty() && ::setxattr(file.c_str(), kAttribute, note.data(), note.size(), 0) != 0)
    spdlog::debug("{} takes no extended attribute: uuid={}", file.string(), uuid);
}

std::string owner_of_base(const Path& file) {
  std::string note(kMaxNoteBytes, '\0');
  note.resize(std::max<ssize_t>(::getxattr(file.c_str(), kAttribute, note.data(), note.size()), 0));
  const std::string version = version_at(file);
  return !version.empty() && note.starts_with(version) ? note.substr(version.size()) : "";
}

}  // namespace gangway::disks

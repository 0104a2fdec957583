#include "disks/left_bases.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "disks/hints.h"

namespace gangway::disks {
namespace {

constexpr char kAttribute[] = "trusted.gangway.base-of";
constexpr size_t kMaxNoteBytes = 256;

// A file with a second name has been taken up by somebody. The note is short enough for an inode
// of ext4, so that it takes no block.
std::string version_at(const Path& file) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 1)
    return "";
  const auto [inode, size, seconds, nanoseconds] = version_of(status);
  const uint64_t hash =
      page::hash_text(fmt::format("{} {} {}.{}", inode, size, seconds, nanoseconds));
  return fmt::format("{:08x}", static_cast<uint32_t>(hash));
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

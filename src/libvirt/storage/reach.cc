#include "libvirt/storage/reach.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/names.h"
#include "base/units.h"
#include "libvirt/storage/identity.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kMarks[] = ".gangway";
constexpr size_t kMaxSeen = 256;  // or a host could send many guesses at once

bool has_mark(const Path& directory, const std::string& host) {
  std::error_code ignored;
  return is_name(host) && fs::is_directory(fs::symlink_status(directory / kMarks, ignored)) &&
         fs::is_regular_file(fs::symlink_status(directory / kMarks / host, ignored));
}

// Other hosts write here too, so this follows no link, and opens no file that is there already.
void make_mark(const Path& directory, const std::string& host) {
  const bool is_new = ::mkdir((directory / kMarks).c_str(), 0755) == 0;
  const File marks(
      ::open((directory / kMarks).c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!marks) return;
  if (is_new) ::fchmod(marks.descriptor(), 0755);  // whatever the umask
  const File mark(
      ::openat(marks.descriptor(), host.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
}

}  // namespace

bool is_on_shared_storage(const Path& real) {
  const auto storage = storage_identity(real.parent_path());
  return storage && !is_local_storage(*storage);
}

bool show_reach(const Path& real, const std::string& host) {
  const Path directory = real.parent_path();
  if (has_mark(directory, host)) return true;
  make_mark(directory, host);
  // The server may squash root. These calls change only this thread.
  for (const Path& owned : {directory, real, directory / kMarks}) {
    struct stat status{};
    if (has_mark(directory, host) || ::lstat(owned.c_str(), &status) != 0) continue;
    const int group = ::setfsgid(status.st_gid);
    const int user = ::setfsuid(status.st_uid);
    make_mark(directory, host);
    ::setfsuid(user);
    ::setfsgid(group);
  }
  return has_mark(directory, host);
}

uint64_t glance_at(const Path& real) {
  struct stat status{};
  if (::stat(real.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  std::string head(64 * kKiB, 0);  // it stays so if the server squashes root
  const File file(::open(real.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file) std::ignore = ::pread(file.descriptor(), head.data(), head.size(), 0);
  return page::hash_text(fmt::format("{} {} {}.{} {}", status.st_ino, status.st_size,
                                     status.st_mtim.tv_sec, status.st_mtim.tv_nsec, head));
}

bool has_shown_reach(const Author& author, const Path& real, bool writes) {
  if (has_mark(real.parent_path(), author.host)) return true;
  if (writes || author.seen.size() > kMaxSeen) return false;
  const uint64_t glance = glance_at(real);
  return glance != 0 && std::ranges::count(author.seen, glance) != 0;
}

}  // namespace gangway::libvirt

#include "guest/libvirt/migration/link_lock.h"

#include <fcntl.h>

namespace gangway::guest::libvirt {
namespace {

// Neither libvirt, QEMU nor owners.cc locks this byte of an image.
constexpr off_t kLinkByte = 3;

File open_link(const Path& link) {
  return File(::open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY | O_NOFOLLOW));
}

}  // namespace

File lock_link(const Path& link) {
  File file = open_link(link);
  flock range{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = kLinkByte, .l_len = 1};
  ::fcntl(file.descriptor(), F_OFD_SETLK, &range);
  return file;
}

bool is_link_locked(const Path& link) {
  const File file = open_link(link);
  flock range{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kLinkByte, .l_len = 1};
  return ::fcntl(file.descriptor(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace gangway::guest::libvirt

#pragma once

#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/types.h>

namespace gangway::libvirt {

// While it lives, this thread uses files as that user and group. A file server that squashes root
// lets only QEMU's user at an image. Root's own file can then be reached only through its group.
class AsOwner {
 public:
  AsOwner(uid_t user, gid_t group)
      : dumpable_(::prctl(PR_GET_DUMPABLE)),
        group_(::setfsgid(group)),
        user_(::setfsuid(user == 0 ? kNobody : user)) {}
  AsOwner(const AsOwner&) = delete;
  ~AsOwner() {
    ::setfsuid(user_);
    ::setfsgid(group_);
    if (dumpable_ == 1) ::prctl(PR_SET_DUMPABLE, 1);  // the kernel clears it at any such change
  }

 private:
  static constexpr uid_t kNobody = 65534;

  const int dumpable_;
  const gid_t group_;
  const uid_t user_;
};

}  // namespace gangway::libvirt

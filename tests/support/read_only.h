#pragma once

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "base/file.h"

namespace gangway {

// While it lives, not even root can write to this file, or add, rename or remove one in this
// folder. That needs root, and a file system with `chattr +i`.
class ReadOnly {
 public:
  explicit ReadOnly(const Path& path) : file_(File::open(path, O_RDONLY)) {
    ioctl(file_.descriptor(), FS_IOC_GETFLAGS, &usual_);
    int flags = usual_ | FS_IMMUTABLE_FL;
    is_set_ = ioctl(file_.descriptor(), FS_IOC_SETFLAGS, &flags) == 0;
  }
  ~ReadOnly() { ioctl(file_.descriptor(), FS_IOC_SETFLAGS, &usual_); }
  bool is_set() const { return is_set_; }

 private:
  const File file_;
  int usual_ = 0;
  bool is_set_ = false;
};

}  // namespace gangway

#pragma once

#include <functional>

#include "base/error.h"
#include "guest/process/procfs.h"

namespace gangway::libvirt {

// Watches a file for writes that its QEMU does not make, and that no bitmap shows.
//
// fanotify tells of ordinary writes. It does not tell of those through a mapping or through
// asynchronous I/O, so a process that has the file open for writing counts as a writer too.
//
// One thread at a time may call. The calls block, and throw Error if there is such a writer.
class OtherWriters {
 public:
  // `qemu` may write to it, and must have it open for that. It is 0 if nobody may.
  OtherWriters(const File& file, Path path, pid_t qemu);

  void check();

 private:
  bool can_write(pid_t process) const;
  Error written_by(pid_t process) const;

  const Path path_;
  const pid_t qemu_;
  const File events_;
  guest::procfs::FileId id_;
};

// For a copy that only this process writes, but that libvirt and QEMU open too. The result throws
// Error::kConflict if another has written to it since, other than through a mapping or with
// asynchronous I/O. Any thread may call and drop it.
std::function<void()> watch_own_copy(const File& file, const Path& path);

}  // namespace gangway::libvirt

#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/units.h"

namespace gangway::guest {

// A guest's process, which is not our child. Any thread may call.
class Process {
 public:
  Process(pid_t pid, File pidfd) : pid_(pid), handle_(std::make_shared<File>(std::move(pidfd))) {}
  static std::optional<Process> open(pid_t pid);  // any process; nothing if it is gone
  // `record` holds a copy of its /proc/PID/stat. Returns nothing only if it is certainly gone.
  static std::optional<Process> find(const Path& record);

  // May name another process once this one has died: use it, and then check is_alive().
  pid_t pid() const { return pid_; }
  int pidfd() const { return handle_->descriptor(); }
  bool is_alive() const;
  void kill() const;  // waits until it can no longer run

 private:
  pid_t pid_;
  std::shared_ptr<const File> handle_;  // a pidfd, which a recycled pid cannot fool
};

// Whoever starts a process holds its record's lock until it has written to that, or never will.
void lock_record(const File& record, const Path& path);

// Returns false if the socket has nothing to read, or the pidfd's process lives, after `limit`.
bool wait_until_readable(const File& file, Duration limit);

}  // namespace gangway::guest

#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/units.h"

namespace gangway::guest {

struct Launch {
  std::vector<std::string> command;  // the program is looked for in PATH
  std::string user;                  // empty for our own
  int output = -1;                   // its standard output and error
  std::vector<int> descriptors;      // become its 3, 4, ...; it inherits no others
};

// A guest's process. It is not our child, and has its own process group and no terminal, so nothing
// that befalls the daemon reaches it, and init reaps it.
//
// Before it runs its program, the process writes who it is to a record. So whenever the daemon
// dies, the next one finds either that record or no process. Any thread may call.
class Process {
 public:
  static Process launch(const Launch& launch, const Path& record);
  static std::optional<Process> open(pid_t pid);           // any process; nothing if it is gone
  static std::optional<Process> find(const Path& record);  // nothing only if it is certainly gone

  // May name another process once this one has died: use it, and then check is_alive().
  pid_t pid() const { return pid_; }
  int pidfd() const { return handle_->descriptor(); }
  bool is_alive() const { return !wait_for_exit(0s); }
  bool wait_for_exit(Duration limit) const;
  void kill() const;  // waits until it can no longer run

 private:
  Process(pid_t pid, File handle) : pid_(pid), handle_(std::make_shared<File>(std::move(handle))) {}

  pid_t pid_;
  std::shared_ptr<const File> handle_;  // a pidfd, which a recycled pid cannot fool
};

}  // namespace gangway::guest

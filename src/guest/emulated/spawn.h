#pragma once

#include "guest/process/process.h"

namespace gangway::guest {

struct Spawned {
  pid_t pid;
  File handle;  // a pidfd
};

// The system calls behind Process::launch. Returns once the program has been executed, before which
// the process has copied its /proc/self/stat to `record`. It shares our address space until then,
// as posix_spawn's child does, so the cost does not grow with the daemon's memory.
Spawned spawn(const Launch& launch, const File& record);

}  // namespace gangway::guest

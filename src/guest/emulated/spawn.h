#pragma once

#include "guest/process/process.h"

namespace gangway::guest::emulated {

// Starts a program, which is looked for in PATH. It prints to `output`, has `socket` as its
// descriptor 3, and inherits no others. It is not our child, and has its own process group and no
// terminal, so nothing that befalls the daemon reaches it, and init reaps it.
//
// Before it runs the program, the process writes who it is to `record`. So whenever the daemon
// dies, the next one finds either that record or no process. It shares our address space until
// then, as posix_spawn's child does, so the cost does not grow with the daemon's memory.
Process spawn(std::vector<std::string> command, const File& output, const File& socket,
              const Path& record);

}  // namespace gangway::guest::emulated

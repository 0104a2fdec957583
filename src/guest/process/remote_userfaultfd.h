#pragma once

#include "guest/process/process.h"

namespace gangway::guest {

// Returns a new userfaultfd for another process's memory. Only the process itself can make one, so
// its main thread is made to, with ptrace, and is held for under a millisecond. The process keeps
// no descriptor of it. The caller may be killed at any moment without harm to the process.
//
// It blocks for at most two seconds, and throws Error. Any thread may call.
File make_userfaultfd_in(const Process& process);

}  // namespace gangway::guest

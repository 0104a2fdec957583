#pragma once

#include <linux/filter.h>

#include <vector>

namespace gangway::guest {

// The seccomp filter of every guest's process. It refuses the calls by which a process that has
// mapped its memory, and closed the descriptor, could still change that memory unseen by tracking.
// It also refuses ftruncate, since a memory file that shrank would kill the daemon with SIGBUS.
//
// Without sendmsg a process cannot hand its descriptor to another, but QEMU needs that call.
std::vector<sock_filter> confinement_filter(bool allow_sendmsg);

}  // namespace gangway::guest

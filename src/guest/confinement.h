#pragma once

#include <linux/filter.h>

#include <span>

namespace gangway::guest {

// The seccomp filter of every guest's process. It refuses the calls by which a process that has
// mapped its memory, and closed the descriptor, could still change that memory unseen by tracking.
// It also refuses ftruncate, since a memory file that shrank would kill the daemon with SIGBUS.
std::span<const sock_filter> confinement_filter();

}  // namespace gangway::guest

#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

namespace gangway::etcd {

// Ends TCP connections of a child process, which goes on running. etcd checks a certificate only at
// the handshake, and does not say whose connections it has. Those whom it still accepts call again
// at once, so this costs neither a vote nor an election.
//
// A connection is known by its socket's inode. Returns those that `should_end` has spared. The
// process's connections to itself always stay, since etcd would wait up to two minutes to renew
// one that fails. Blocks, briefly. Throws Error if the kernel forbids it, as with Yama's
// ptrace_scope 2.
std::set<ino_t> end_connections(pid_t child, const std::function<bool(ino_t)>& should_end);

}  // namespace gangway::etcd

#pragma once

#include "etcd/client.h"

namespace gangway::etcd {

struct SupervisorSettings {
  std::string name;  // this host's; one of `members`
  Members members;
  Path data_dir;  // the supervisor uses store/ in it
  Path run_dir;   // in memory, and kept until the machine reboots; empty if there is none
  net::TlsFiles tls;
  std::string boot_id;  // must change whenever the machine loses power; empty if that is unknown
  Duration failure_timeout = 2s;  // with a silent peer

  // An administrator's way out when a member will not come back: the absent members whose logs
  // are to be given up, with any decision that only they hold. See docs/store.md.
  std::vector<std::string> abandon;
};

// Runs this host's member of the store as a child process, and lets it vote only when that is
// safe. Returns only by throwing, if the settings are unusable. The child dies with this process.
Task<> supervise(SupervisorSettings settings);

}  // namespace gangway::etcd

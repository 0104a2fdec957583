#pragma once

#include "base/async.h"
#include "proto/domains.pb.h"

namespace gangway::agent {

// The [hooks] table of a host's configuration. An empty command is not run.
struct HookSettings {
  std::vector<std::string> before_move;
  std::vector<std::string> after_move;
  Duration timeout = 20s;
};

bool can_run(const std::string& program);  // as a hook; it blocks

// Runs a site's own commands around each attempt to move a domain away from this host. The guest
// runs meanwhile, so no hook can harm it. Both run while the attempt's move file exists. So the
// second runs at least once for every run of the first, even if the host restarts. Loop only.
class MoveHooks {
 public:
  explicit MoveHooks(HookSettings settings) : settings_(std::move(settings)) {}

  Task<std::string> before_move(proto::MoveFile move);  // why it is vetoed, or an empty text
  // As much of that as is known without running the hook, which may act. It blocks, on any thread.
  std::string foresee_veto() const;
  bool runs_after(const proto::MoveFile& move) const;
  // `host` is where the guest runs now, and empty if it has stopped. `keeper` has its
  // definition.
  Task<> after_move(proto::MoveFile move, std::string host, std::string keeper);

 private:
  const HookSettings settings_;
  Semaphore running_{8};  // each takes one of the threads that the disks use too
};

}  // namespace gangway::agent

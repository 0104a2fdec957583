// A host's part of the upgrade from protocols 5 and 6: see control/recover/old_domains.h.
#pragma once

#include "agent/domains/move_files.h"
#include "ledger/rules/handover.h"

namespace gangway::daemon {

// Makes a move file of each old note under `root`, and then removes the notes and the old hooks.
// `write_hook` must put the new hook in place. No domain is unguarded at any moment, and a crash
// only makes it start again. It needs neither libvirtd nor the store. It blocks the loop, so call
// it before the agent runs.
Task<> convert_old_notes(Path root, Path run_dir, Path beside_libvirt, ledger::Self self,
                         agent::MoveFiles& files, std::function<void()> write_hook);

}  // namespace gangway::daemon

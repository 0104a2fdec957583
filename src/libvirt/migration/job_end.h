// Ends a migration job, and mends what libvirt and QEMU get wrong in that. The calls block for a
// bounded time, and throw Error.
#pragma once

#include "libvirt/migration/job_history.h"
#include "libvirt/migration/state_saver.h"

namespace gangway::libvirt {

using Look = std::function<JobHistory()>;

void end_job(const std::string& uri, const std::string& uuid, SourceJob& job, StateSaver& saver,
             const Look& look);

// These two follow that, for a guest that has panicked or gone to sleep in the job.
void finish_restart(SourceJob& job, const Look& look);
void repair_sleep(SourceJob& job, const Look& look);

// QEMU's word for the guest's state. It waits for as long as QEMU is held in its save.
std::string ask_run_state(SourceJob& job);

}  // namespace gangway::libvirt

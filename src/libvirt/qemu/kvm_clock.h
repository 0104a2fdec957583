// Under KVM, QEMU loses the guest's clock if it saves devices that it has loaded and never run:
// kvmclock_pre_save() then reads the clock of the new process, which began at zero. The guest would
// find its time set back by its whole uptime.
#pragma once

#include <optional>

#include "libvirt/connection/connection.h"
#include "libvirt/qemu/records.h"

namespace gangway::libvirt {

// These two are for the work of a Connection's call.
bool uses_kvm(virDomainPtr domain);
// True if this QEMU has run the guest. False proves nothing: a processor may have slept throughout,
// and there is no count before QEMU 7.1 or Linux 5.14.
bool kvm_has_run(virDomainPtr domain);

// Makes the QEMU of a paused guest save the clock that it has loaded, as it does once it has
// stopped that guest itself. No command does that, so this sets one flag in QEMU's memory.
// Returns false if QEMU's record of the clock has an unknown form. It throws Error.
bool keep_loaded_clock(const guest::Process& qemu, const QemuRecords& records);

}  // namespace gangway::libvirt

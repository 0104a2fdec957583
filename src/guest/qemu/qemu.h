// Stock QEMU as a guest. Its RAM is the instance's memory file, which the engine moves; QEMU knows
// nothing of that. With x-ignore-shared, QEMU's own migration then carries all that is left, and
// that stream is the device state.
//
// Its sockets, in the instance's directory:
//   monitor    QMP
//   console    its serial port
//   throttle   see preload.c
#pragma once

#include "guest/vmm.h"

namespace gangway::guest::qemu {

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how);
std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory);

}  // namespace gangway::guest::qemu

#pragma once

#include "guest/migration.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

// The pixels that QEMU would now save with its virtio displays. Its monitor does not tell, so this
// reads its heap, for some milliseconds. A wrong answer spoils only a forecast.
guest::Departure::LargeState measure_displays(const guest::Process& qemu);

}  // namespace gangway::libvirt

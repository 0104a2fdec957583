// Writes the migration stream that a destination's QEMU loads. No QEMU ever writes one: the source
// saves only its devices, and Gangway reads the RAM blocks from outside. It does no I/O.
//
//   "QEVM" 3, the machine's type
//   START "ram"    the name and size of each RAM block, and the pages of the small ones
//   FULL ...       the devices, as the source has saved them. They have no lengths
//   EOF, and an empty description of the devices
//
// Numbers are big-endian. Machine types up to 2.3 leave out their type and the sections' footers.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/units.h"

namespace gangway::libvirt {

// Gangway moves the larger RAM blocks itself: the guest's RAM, a display's memory, and OVMF. The
// others are part of the device state. They include the ACPI tables, whose size loading may change.
constexpr uint64_t kMaxSmallBlockBytes = 2 * kMiB;
constexpr size_t kMaxSmallBlocksBytes = 96 * kMiB;       // together
using SmallBlocks = std::map<std::string, std::string>;  // their content, by name
using LargeBlocks = std::map<std::string, uint64_t>;     // their sizes, by name

// `saved` is all that QEMU's `xen-save-devices-state` has written. QEMU refuses the stream unless
// it has the same machine type, and blocks of these names and sizes. The arguments need not be
// trusted: it throws Error::kCorrupt for those that no stream can hold. It leaves out the pages of
// the small blocks that are `present`.
std::string make_stream(std::string_view machine, const LargeBlocks& large,
                        const SmallBlocks& small, std::string_view saved,
                        const std::set<std::string>& present = {});

// The guest's own clock in those devices. It counts nanoseconds, and only while the guest runs.
std::string clock_in(std::string_view saved);

}  // namespace gangway::libvirt

#pragma once

#include <string_view>

namespace gangway::libvirt {

// Whether a virtio channel holds a buffer that its reader has not taken, in a domain with a channel
// that a new QEMU would empty. `stream` is what DeviceSave has saved.
//
// QEMU empties such a channel as it loads it, which changes the guest's memory and aborts the move.
// But QEMU 7.2 often tries too early, under `virsh migrate` too: it then writes nothing, and the
// channel hangs. If only the destination looked, a move would be tried until that happened.
bool would_empty_a_channel(std::string_view xml, std::string_view stream);

}  // namespace gangway::libvirt

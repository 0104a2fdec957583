// The emulated guest: any program that stands in for a virtual machine by keeping to this.
//
// It is run as `PROGRAM ARGUMENTS... --host NAME --start boot|empty`, and begins paused.
// Descriptor 3 is its memory, which it maps shared and registers for userfaultfd's asynchronous
// write-protection. Unless it then closes the descriptor, all of its memory is read in each pause.
// Descriptor 4 is a listening SOCK_SEQPACKET socket. It serves the connections
// in order; each carries one request and one reply, "+RESULT" or "-REASON", of at most 64 KiB.
//
//   hello         is answered once it has booted
//   pause         is answered once no I/O is in flight
//   resume
//   quiesce       pauses, and resumes at once if it was running
//   slow SHARE    for two seconds, or until it pauses
//   save          the result is its device state
//   load STATE
#pragma once

#include "guest/vmm.h"

namespace gangway::guest::emulated {

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how);
std::unique_ptr<Vmm> adopt(const proto::GuestDefinition& definition, const Path& directory);

}  // namespace gangway::guest::emulated

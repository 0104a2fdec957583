// The emulated guest: any program that stands in for a virtual machine by keeping to this. Its
// memory is read, tracked and inspected by the same code as a domain's (process/, tracking/).
//
// It is run as `PROGRAM ARGUMENTS... --host NAME --start boot|empty`, and begins paused.
// Its memory is the one mapping that it has marked with MADV_DONTFORK, as QEMU marks its RAM.
// Unless that is private and anonymous, all of it is read in each pause. Descriptor 3 is a
// listening SOCK_SEQPACKET socket. It serves the connections in order; each carries one request and
// one reply, "+RESULT" or "-REASON", of at most 64 KiB.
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
std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory);

// Makes one request of the instance in `directory`. Throws Error::kUnknown after `limit`.
std::string call(const Path& directory, std::string_view request, Duration limit);

}  // namespace gangway::guest::emulated

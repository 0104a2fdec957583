// What keeps a domain from moving just now, apart from its definition. Any thread may call. Each
// function returns an empty text if nothing does, and throws Error.
#pragma once

#include "guest/process/process_memory.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// What lasts until an administrator acts, so that a drain need not try again.
std::string why_state_is_unmovable(int state, Connection& connection, const std::string& uuid);
std::string why_blocks_are_unmovable(const guest::ProcessMemory& memory);

// What passes by itself. `name` is the domain's. The answer holds for as long as a job does.
std::string why_move_must_wait(const std::string& name);

// What a move would find only in its pause, each time. It takes a second if there is a reason.
std::string why_channel_is_stuck(const std::string& live_xml, const guest::Process& qemu);

}  // namespace gangway::libvirt

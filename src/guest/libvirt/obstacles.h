// What keeps a domain from moving just now, apart from its definition. Any thread may call. Each
// function returns an empty text if nothing does, and throws Error.
#pragma once

#include "guest/libvirt/connection.h"
#include "guest/process/process_memory.h"
#include "proto/ledger.pb.h"

namespace gangway::guest::libvirt {

inline constexpr char kStateDirectory[] = "/run/libvirt/qemu";

// What lasts until an administrator acts, so that a drain need not try again.
std::string why_state_is_unmovable(int state, const Process& qemu);
std::string why_blocks_are_unmovable(const ProcessMemory& memory);

// What passes by itself. `xml` is the domain's. The answer holds for as long as a job does.
std::string why_move_must_wait(const std::string& xml);

// What a move would find only in its pause, each time. It takes a second if there is a reason.
std::string why_channel_is_stuck(const std::string& live_xml, const Process& qemu);

// Whether the domain of that name has a job such as a migration or a backup.
bool has_lasting_job(const std::string& name);
void await_end_of_job(const std::string& name, Duration limit);  // or the end of the domain

Path pid_file_of(const std::string& name);
Process find_process(const proto::LibvirtDomain& domain);  // its QEMU; it asks no libvirtd
bool has_process(const proto::LibvirtDomain& domain);

// As the calls of DomainHost. They ask no libvirtd.
bool awaits_migration(const std::string& name);
bool end_if_awaits_migration(const proto::LibvirtDomain& domain);

}  // namespace gangway::guest::libvirt

// Keeps a host that boots from starting a domain which has been started elsewhere meanwhile.
//
// libvirt's hook holds the first autostart of a boot until the daemon has said which domains are
// barred. If no word comes in 30 s, all start: a host must not need Gangway to run its domains. See
// journal/autostart-check.md. Any thread may call. The calls block, and ask no libvirtd.
#pragma once

#include "proto/ledger.pb.h"

namespace gangway::libvirt {

std::string script_for_autostarts();  // for the hook, before a start. It needs $uuid

// As in DomainHost.
std::vector<proto::LibvirtDomain> find_idle_autostarts();
bool are_autostarts_held();
bool release_autostarts(const std::vector<std::string>& barred);

// Call it whenever libvirtd has answered, which it does only after its autostarts. From then on
// nothing is held or barred, since a start is an administrator's or a move's.
void note_autostarts_are_over();

}  // namespace gangway::libvirt

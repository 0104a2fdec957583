// Keeps a host that boots from starting a domain which may have been started elsewhere meanwhile.
//
// libvirt's hook holds the first autostart of a boot until the daemon has said which domains it
// must refuse. If no word comes in 30 s, it refuses those that could spoil another copy's disks. It
// refuses each domain only once, so `virsh start` needs no daemon. See journal/autostart-check.md.
// Any thread may call. The calls block, and ask no libvirtd.
#pragma once

#include <span>

#include "guest/domain_host.h"

namespace gangway::libvirt {

std::string script_for_autostarts();  // for the hook, before a start. It needs $uuid

// For main(). If the hook has run this program, it prints what to refuse, and exits. The hook holds
// nothing unless a program that has made this call has written it.
void answer_hook_if_asked(std::span<char*> words);

// As in DomainHost.
guest::DomainHost::Autostarts state_of_autostarts();
std::vector<guest::DomainHost::Autostart> find_idle_autostarts();
bool release_autostarts(const std::map<std::string, guest::DomainHost::Refusal>& refusals);
std::vector<guest::DomainHost::Autostart> find_waiting_autostarts();
void end_wait_of_autostart(const std::string& uuid);
bool has_exclusive_disks(const std::string& name);
std::map<std::string, bool> find_domains_in_files();

// Call it whenever libvirtd has answered, which it does only after its autostarts. From then on
// nothing is held or refused, since a start is an administrator's, a move's or the daemon's.
void note_autostarts_are_over();

}  // namespace gangway::libvirt

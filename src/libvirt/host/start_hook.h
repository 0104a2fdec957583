// The hook that DomainHost::install_hook() describes. Any thread may call, and the calls block.
#pragma once

#include <functional>
#include <string>

namespace gangway::libvirt {

void write_start_hook();  // unless it is in place

// Does that too. Returns once the running libvirtd has run it, or if none
// runs, and otherwise throws Error. `call_libvirtd` makes any call, and throws if that fails.
void put_start_hook_in_force(const std::function<void()>& call_libvirtd);

// As DomainHost::permit_starts().
void set_start_permit(const std::string& uuid, bool is_permitted);
bool has_start_permit(const std::string& uuid);

// As DomainHost::ban_starts() and bans_starts().
void set_start_ban(const std::string& reason);
bool has_start_ban();

// libvirtd looks for hooks only as it starts, and when it is told to reload. It ignores that order
// until it has begun to answer calls.
void reload_libvirtd();

}  // namespace gangway::libvirt

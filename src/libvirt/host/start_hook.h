// The hook that DomainHost::install_hook() describes. Any thread may call, and the calls block.
#pragma once

namespace gangway::libvirt {

bool write_start_hook();  // returns false if it was in place

// libvirtd looks for hooks only as it starts, and when it is told to reload. It ignores that order
// until it has begun to answer calls.
void reload_libvirtd();

}  // namespace gangway::libvirt

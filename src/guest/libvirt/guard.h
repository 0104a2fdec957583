#pragma once

#include "base/file.h"

namespace gangway::guest::libvirt {

// As DomainHost::spare_guards_dir(). It is not under /var/lib/libvirt, which hosts may share.
constexpr char kSpareGuardsDir[] = "/var/lib/gangway-guard";

// Writes the hook that DomainHost::install_guard() describes. Returns false if it was in place.
bool write_guard(const Path& guarded, const Path& permitted);

// libvirtd looks for hooks only as it starts, and when it is told to reload. It ignores that order
// until it has begun to answer calls.
void reload_libvirtd();

}  // namespace gangway::guest::libvirt

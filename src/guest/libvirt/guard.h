#pragma once

#include "base/file.h"

namespace gangway::guest::libvirt {

// As DomainHost::install_guard(). It writes one of libvirt's hooks, and has libvirtd look for it.
void install_guard(const Path& guarded, const Path& permitted);

}  // namespace gangway::guest::libvirt

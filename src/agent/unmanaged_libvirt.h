// Looks at a libvirt for which the daemon has no `libvirt_uri`. Gangway cannot move its domains,
// but must not call their host safe to switch off. `folder` is libvirt's in /run, or empty to see
// none.
#pragma once

#include "base/file.h"
#include "proto/domains.pb.h"

namespace gangway::agent {

bool has_libvirt_in(const Path& folder);
// Names the active domains, or gives the error that kept it from reading them.
proto::LibvirtAnswer list_unmanaged_domains(const Path& folder);

}  // namespace gangway::agent

// Looks at a libvirt for which the daemon has no `libvirt_uri`. Gangway cannot move its domains,
// but must not call their host safe to switch off. `folder` is libvirt's in /run, or empty to see
// none.
#pragma once

#include "base/file.h"
#include "proto/domains.pb.h"

namespace gangway::agent {

bool has_libvirt_in(const Path& folder);
// Names the active domains, and says which of the question's UUIDs they have. Or it gives the error
// that kept it from reading them.
proto::LibvirtAnswer list_unmanaged_domains(const Path& folder,
                                            const proto::AskLibvirt& question = {},
                                            const std::string& host = {},
                                            std::string_view answer_key = {});

}  // namespace gangway::agent

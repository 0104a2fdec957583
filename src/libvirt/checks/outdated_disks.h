// A domain may have run on a host that is lost now, and have got other disks there: by a snapshot,
// or by a commit. To start it from an older definition would corrupt its images.
#pragma once

#include "libvirt/checks/access.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

// Puts the disks that the administrator has named into `domain`. Throws Error::kConflict, with the
// command that helps, if the storage shows that one of its other disks may be out of date. It
// blocks, and is for the work of a Connection's call.
void update_disks(virConnectPtr connection, pugi::xml_node domain,
                  const proto::DefineDomain& request, const std::string& host,
                  const Allowed& allowed);

}  // namespace gangway::libvirt

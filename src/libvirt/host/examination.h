#pragma once

#include "libvirt/connection/connection.h"
#include "proto/doctor.pb.h"

namespace gangway::libvirt {

// As DomainHost::examine(). It is for the work of a Connection's call.
proto::ExaminedHost examine(virConnectPtr connection);

}  // namespace gangway::libvirt

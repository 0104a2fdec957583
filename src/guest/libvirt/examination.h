#pragma once

#include "guest/libvirt/connection.h"
#include "proto/doctor.pb.h"

namespace gangway::guest::libvirt {

// As DomainHost::examine(). It is for the work of a Connection's call.
proto::ExaminedHost examine(virConnectPtr connection);

}  // namespace gangway::guest::libvirt

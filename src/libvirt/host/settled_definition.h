// The definition that `gangway vm settle` leaves on a domain's keeper.
#pragma once

#include "libvirt/checks/access.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

// DomainHost::define(). It blocks, and is for the work of a Connection's call. An award with both
// `as_it_is` and `defines` only asks whether those two are the same on this host.
void settle_definition(virConnectPtr connection, const proto::DefineDomain& request,
                       const std::string& host, const Allowed& allowed);

}  // namespace gangway::libvirt

// The XML that a manager wants a domain to have at its destination, with that host's addresses and
// paths. The calls block, and throw Error.
#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// It is not given to the Begins of the move. They would return it in place of the domain's own XML,
// by which a move notices changes.
struct ManagersXml {
  std::string source;       // as the manager has read it
  std::string destination;  // empty if there is no manager

  // What to offer, once Begin has returned `own`. Throws Error::kConflict if the domain has changed
  // since the manager read it.
  std::string to_offer(const std::string& uri, const std::string& uuid, std::string own) const;
};

}  // namespace gangway::libvirt

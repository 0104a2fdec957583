// Removes the labels that earlier releases gave to each domain that they moved.
//
// Those put <seclabel model='dac' relabel='no'/> on its files, and libvirt cannot take a label from
// a domain that runs. So the next move leaves them out. A label counts as such only if the domain's
// definition has that disk without one, or if Nova manages the domain, since Nova writes none.
#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// `xml` is one of that domain's. It is for the work of a Connection's call.
std::string without_old_labels(const DomainHandle& domain, const std::string& xml);
// The same for any thread. It throws Error.
std::string without_old_labels(const std::string& uri, const std::string& uuid,
                               const std::string& xml);

}  // namespace gangway::libvirt

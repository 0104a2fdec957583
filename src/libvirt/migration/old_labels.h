// Removes the labels that earlier releases gave to each domain that they moved.
//
// Those put <seclabel model='dac' relabel='no'/> on its files, and libvirt cannot take a label from
// a domain that runs. So the next move leaves them out.
#pragma once

#include <string>

namespace gangway::libvirt {

// For the XML that Nova has made for a destination. Nova itself writes no such label.
std::string novas_without_old_labels(const std::string& xml);

// For an XML of that running domain. A label may be the administrator's. So it stays unless the
// domain's definition has the same file without one, and that belongs to QEMU's user anyway. It
// blocks, and throws Error.
std::string without_old_labels(const std::string& uri, const std::string& uuid,
                               const std::string& xml);

}  // namespace gangway::libvirt

// Removes the labels that earlier releases gave to each domain that they moved.
//
// Those put <seclabel model='dac' relabel='no'/> on its files, and libvirt cannot take a label from
// a domain that runs. So a move can leave them out.
#pragma once

#include <string>

namespace gangway::libvirt {

// For the XML that Nova has made for a destination. Nova itself writes no such label.
std::string novas_without_old_labels(const std::string& xml);

// For an XML of that running domain. Nothing tells such a label from an administrator's, so this
// removes them only if the domain's metadata asks for that, and then removes that request too. A
// label stays if the definition has it, or if its file is not QEMU's. It blocks, and throws Error.
std::string without_old_labels(const std::string& uri, const std::string& uuid,
                               const std::string& xml);

}  // namespace gangway::libvirt

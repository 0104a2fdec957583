// Reads the XML that libvirt's Begin gives.
#pragma once

#include <string>

namespace gangway::libvirt {

std::string hardware_of(const std::string& xml);  // all that must not change during a move

}  // namespace gangway::libvirt

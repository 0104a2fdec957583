// Reads the XML that libvirt's Begin gives. libvirt writes each element on a line of its own.
#pragma once

#include <string>

namespace gangway::libvirt {

std::string hardware_of(std::string xml);  // all that must not change during a move

}  // namespace gangway::libvirt

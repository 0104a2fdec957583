#include "libvirt/migration/offered_xml.h"

namespace gangway::libvirt {

// The balloon's size may change at any time, and travels in the device state.
std::string hardware_of(std::string xml) {
  const size_t begin = xml.find("<currentMemory");
  if (begin != std::string::npos) xml.erase(begin, xml.find('\n', begin) - begin);
  return xml;
}

}  // namespace gangway::libvirt

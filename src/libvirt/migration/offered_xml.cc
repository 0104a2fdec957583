#include "libvirt/migration/offered_xml.h"

#include "libvirt/connection/xml.h"

namespace gangway::libvirt {

// The balloon's size may change at any time, and travels in the device state.
std::string hardware_of(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  document.child("domain").remove_child("currentMemory");
  return print_xml(document.child("domain"));
}

}  // namespace gangway::libvirt

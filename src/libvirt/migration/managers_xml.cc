#include "libvirt/migration/managers_xml.h"

#include "libvirt/migration/offered_xml.h"

namespace gangway::libvirt {

std::string ManagersXml::to_offer(const std::string& uri, const std::string& uuid,
                                  std::string own) const {
  if (destination.empty()) return own;
  const std::string present = Connection::shared(uri).call(
      "reading its XML", uuid,
      [uuid](virConnectPtr to) { return xml_of(get_domain(to, uuid), VIR_DOMAIN_XML_MIGRATABLE); });
  if (hardware_of(present) != hardware_of(source))
    throw Error(Error::kConflict, "it has changed since its manager prepared its destination");
  return destination;
}

}  // namespace gangway::libvirt

#include "libvirt/migration/managers_xml.h"

#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

std::string without_balloon(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  document.child("domain").remove_child("currentMemory");
  return print_xml(document.child("domain"));
}

}  // namespace

std::string ManagersXml::to_offer(const std::string& uri, const std::string& uuid,
                                  std::string own) const {
  if (destination.empty()) return own;
  const std::string present = Connection::shared(uri).call(
      "reading its XML", uuid,
      [uuid](virConnectPtr to) { return xml_of(get_domain(to, uuid), VIR_DOMAIN_XML_MIGRATABLE); });
  if (without_balloon(present) != without_balloon(source))
    throw Error(Error::kConflict, "it has changed since its manager prepared its destination");
  return destination;
}

}  // namespace gangway::libvirt

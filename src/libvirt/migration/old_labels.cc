#include "libvirt/migration/old_labels.h"

#include "libvirt/connection/connection.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

constexpr char kOwners[] = "domain/devices/disk|domain/os";  // the second has the <nvram>
constexpr char kLabels[] = ".//source/seclabel[@model='dac']";

std::string target_of(const pugi::xpath_node& owner) {
  return owner.node().child("target").attribute("dev").value();
}

bool is_defined_without_labels(const pugi::xpath_node& owner, pugi::xml_node definition) {
  return std::ranges::any_of(definition.select_nodes(kOwners), [&](const pugi::xpath_node& each) {
    return target_of(each) == target_of(owner) && !each.node().select_node(kLabels);
  });
}

void remove_labels(pugi::xml_node within) {
  for (const pugi::xpath_node& label : within.select_nodes(kLabels))
    label.parent().remove_child(label.node());
}

}  // namespace

std::string without_old_labels(const std::string& uri, const std::string& uuid,
                               const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  if (!document.select_node(kLabels)) return xml;
  const std::string defined =
      Connection::shared(uri).call("reading its definition", uuid, [uuid](virConnectPtr to) {
        const DomainHandle domain = get_domain(to, uuid);
        const bool is_defined = check(virDomainIsPersistent(domain.get())) != 0;
        return is_defined ? xml_of(domain, VIR_DOMAIN_XML_INACTIVE) : "<domain/>";
      });
  const pugi::xml_document definition = parse_xml(defined);
  for (const pugi::xpath_node& owner : document.select_nodes(kOwners)) {
    if (is_defined_without_labels(owner, definition)) remove_labels(owner.node());
  }
  return print_xml(document.child("domain"));
}

std::string novas_without_old_labels(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  if (!document.select_node(kLabels)) return xml;
  for (const pugi::xpath_node& owner : document.select_nodes(kOwners)) remove_labels(owner.node());
  return print_xml(document.child("domain"));
}

}  // namespace gangway::libvirt

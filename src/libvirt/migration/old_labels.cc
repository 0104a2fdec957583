#include "libvirt/migration/old_labels.h"

#include "ledger/rules/domains.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/description.h"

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

}  // namespace

std::string without_old_labels(const DomainHandle& domain, const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  const bool is_novas =
      read_definition(document.child("domain")).libvirt().manager() == ledger::kNova;
  pugi::xml_document definition;
  if (check(virDomainIsPersistent(domain.get())) != 0)
    definition = parse_xml(xml_of(domain, VIR_DOMAIN_XML_INACTIVE));
  bool is_changed = false;
  for (const pugi::xpath_node& owner : document.select_nodes(kOwners)) {
    if (!is_novas && !is_defined_without_labels(owner, definition)) continue;
    for (const pugi::xpath_node& label : owner.node().select_nodes(kLabels))
      is_changed |= label.parent().remove_child(label.node());
  }
  return is_changed ? print_xml(document.child("domain")) : xml;
}

std::string without_old_labels(const std::string& uri, const std::string& uuid,
                               const std::string& xml) {
  if (!parse_xml(xml).select_node(kLabels)) return xml;
  return Connection::shared(uri).call("reading its definition", uuid, [=](virConnectPtr to) {
    return without_old_labels(get_domain(to, uuid), xml);
  });
}

}  // namespace gangway::libvirt

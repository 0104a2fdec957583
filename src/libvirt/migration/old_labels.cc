#include "libvirt/migration/old_labels.h"

#include "libvirt/connection/connection.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

constexpr char kOwners[] = "domain/devices/disk|domain/os";  // the second has the <nvram>
// Only a file that the domain alone writes to got the label.
constexpr char kLabelled[] =
    "(domain/devices/disk[not(readonly or shareable)]|domain/os/nvram)"
    "[source[@file or @volume]/seclabel[@model='dac'][@relabel='no']]";
constexpr char kRequest[] = "urn:gangway:old-labels";
constexpr char kLabels[] = ".//source/seclabel[@model='dac']";

// A definition need not name the file of its <nvram>.
std::string place_of(const pugi::xpath_node& owner) {
  if (!owner.node().child("target")) return "";
  return pugi::xpath_query("concat(target/@dev, ' ', source/@file, source/@pool, source/@volume)")
      .evaluate_string(owner);
}

bool is_defined_with_labels(const pugi::xpath_node& owner, pugi::xml_node definition) {
  return std::ranges::any_of(definition.select_nodes(kOwners), [&](const pugi::xpath_node& each) {
    return place_of(each) == place_of(owner) && each.node().select_node(kLabels);
  });
}

void remove_labels(pugi::xml_node within) {
  for (const pugi::xpath_node& label : within.select_nodes(kLabels))
    label.parent().remove_child(label.node());
}

}  // namespace

std::string without_old_labels(const std::string& uri, const std::string& uuid,
                               const std::string& xml) {
  if (!Metadata(parse_xml(xml).child("domain")).element(kRequest)) return xml;
  const auto work = [uuid, xml](virConnectPtr to) {
    const DomainHandle domain = get_domain(to, uuid);
    const pugi::xml_document definition = check(virDomainIsPersistent(domain.get())) != 0
                                              ? parse_xml(xml_of(domain, VIR_DOMAIN_XML_INACTIVE))
                                              : pugi::xml_document();
    const pugi::xml_document live = parse_xml(xml_of(domain));
    const pugi::xml_document document = parse_xml(xml);
    for (const pugi::xpath_node& owner : document.select_nodes(kLabelled)) {
      if (!is_defined_with_labels(owner, definition) &&
          !belongs_to_another_user(to, live.child("domain"), owner.node().child("source")))
        remove_labels(owner.node());
    }
    remove_from_metadata(document.child("domain"), kRequest);
    return print_xml(document.child("domain"));
  };
  return Connection::shared(uri).call("reading its definition", uuid, work);
}

std::string novas_without_old_labels(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  if (!document.select_node(kLabelled)) return xml;
  for (const pugi::xpath_node& owner : document.select_nodes(kLabelled))
    remove_labels(owner.node());
  return print_xml(document.child("domain"));
}

}  // namespace gangway::libvirt

#include "libvirt/inventory/checkpoints.h"

#include <set>

#include "base/file.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {

// The store takes 32 KiB of a domain. A checkpoint needs about 20 bytes of that.
constexpr size_t kMaxPackedCheckpoints = 20 * kKiB;
constexpr size_t kMaxCheckpointsXml = kMiB;

std::vector<Checkpoint> checkpoints_of(const DomainHandle& domain) {
  return list_all(virDomainListAllCheckpoints, domain.get(), VIR_DOMAIN_CHECKPOINT_LIST_TOPOLOGICAL,
                  virDomainCheckpointFree);
}

// A backup does not need the copy of the domain's XML that a checkpoint has.
bool pack_checkpoints(const DomainHandle& domain, proto::SavedDomain& saved) {
  std::string xml;
  for (const Checkpoint& each : checkpoints_of(domain))
    xml += take(virDomainCheckpointGetXMLDesc(each.get(), VIR_DOMAIN_CHECKPOINT_XML_NO_DOMAIN));
  if (xml.empty()) return true;
  proto::SavedDomain packed;
  pack_xml(xml, packed);
  if (xml.size() > kMaxCheckpointsXml || packed.xml().size() > kMaxPackedCheckpoints) return false;
  saved.set_checkpoints(packed.xml());
  saved.set_checkpoints_bytes(packed.xml_bytes());
  return true;
}

// libvirt makes a file of each name.
std::vector<std::string> unpack_checkpoints(const proto::SavedDomain& saved) {
  if (saved.checkpoints().empty()) return {};
  proto::SavedDomain packed;
  packed.set_xml(saved.checkpoints());
  packed.set_xml_bytes(saved.checkpoints_bytes());
  std::vector<std::string> checked;
  const pugi::xml_document document = parse_xml("<all>" + unpack_xml(packed) + "</all>");
  std::set<std::string> earlier;
  for (pugi::xml_node checkpoint : document.first_child().children()) {
    if (checkpoint.select_node("*[local-name()='name'][contains(., '/')]|*[local-name()='domain']"))
      throw Error(Error::kCorrupt, "one of its checkpoints is not as libvirt writes them");
    // libvirt goes on with a checkpoint whose parent it has lost, but does not define one.
    if (!earlier.contains(checkpoint.child("parent").child_value("name")))
      checkpoint.remove_child("parent");
    earlier.insert(checkpoint.child_value("name"));
    checked.push_back(print_xml(checkpoint));
  }
  return checked;
}

void add_checkpoints(const DomainHandle& domain, const proto::SavedDomain& saved) {
  if (saved.checkpoints().empty()) return;
  refuse_if_arriving(domain);
  for (const std::string& checkpoint : unpack_checkpoints(saved)) {
    virDomainCheckpointFree(check(virDomainCheckpointCreateXML(
        domain.get(), checkpoint.c_str(), VIR_DOMAIN_CHECKPOINT_CREATE_REDEFINE)));
  }
  sync_directory(Path(kCheckpoints) / virDomainGetName(domain.get()));
  sync_directory(kCheckpoints);
}

}  // namespace gangway::libvirt

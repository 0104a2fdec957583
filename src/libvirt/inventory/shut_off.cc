#include "libvirt/inventory/shut_off.h"

#include "libvirt/checks/arrival_claim.h"
#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/storage/state_files.h"

namespace gangway::libvirt {

proto::DomainFiles read_domain_files(virConnectPtr connection, const std::string& uuid) {
  const DomainHandle domain = get_domain(connection, uuid);
  if (check(virDomainIsActive(domain.get())) != 0 ||
      check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0) {
    throw Error(Error::kConflict, "it has been started");
  }
  return read_state_files(parse_xml(xml_of(domain)).first_child());
}

void define_shut_off(virConnectPtr connection, const proto::LibvirtDomain& domain,
                     const proto::SavedDomain& saved, const proto::DomainFiles& files,
                     const Allowed& allowed) {
  unpack_checkpoints(saved);
  const ArrivalClaim claim(unpack_xml(saved));
  const std::string text = checked_xml(connection, unpack_xml(saved), domain.uuid(), allowed);
  const pugi::xml_document xml = parse_xml(text);
  if (pugi::xpath_query("domain/name").evaluate_string(xml) != domain.name())
    throw Error(Error::kCorrupt, "the definition is of another domain");
  if (find_domain(connection, domain.uuid()) ||
      DomainHandle(virDomainLookupByName(connection, domain.name().c_str()))) {
    throw Error(Error::kConflict, "this host has a domain of that name or UUID");
  }
  set_left_state_aside(connection, xml.first_child(), allowed);
  write_state_files(xml.first_child(), files);
  define_with_its_variables(connection, text);
  const DomainHandle defined = get_domain(connection, domain.uuid());
  add_checkpoints(defined, saved);
  set_autostart(defined, saved.autostart());
}

}  // namespace gangway::libvirt

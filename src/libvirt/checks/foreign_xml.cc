#include "libvirt/checks/foreign_xml.h"

#include "base/names.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/checks/prepared.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {

std::string checked_xml(virConnectPtr connection, std::string_view xml, const std::string& uuid,
                        const Allowed& allowed) {
  const pugi::xml_document document = parse_foreign_xml(xml);
  const pugi::xml_node domain = document.child("domain");
  if (pugi::xpath_query(".").evaluate_string(domain.child("uuid")) != uuid) {
    throw Error(Error::kCorrupt, "the definition is of another domain");
  }
  if (is_dots(pugi::xpath_query("name").evaluate_string(domain)))
    throw Error(Error::kCorrupt, "its name is that of a directory; `virsh domrename` it");
  const pugi::xml_document harmless = with_own_taps(domain, allowed);
  for (const std::string& access : accesses_of(connection, harmless.first_child())) {
    const std::string reason = why_forbidden(access, allowed);
    if (!reason.empty()) throw Error(Error::kCorrupt, "this host {}", reason);
  }
  for (const Path& medium : system_media_of(connection, domain)) {
    const std::string reason = why_no_medium(medium, allowed);
    if (!reason.empty()) throw Error(Error::kCorrupt, "this host {}", reason);
  }
  Neighbours neighbours(connection, uuid);
  for (const std::string& use : uses_of(connection, domain)) {
    const std::string reason = neighbours.why_taken(use, allowed);
    if (!reason.empty()) throw Error(Error::kCorrupt, "{}", reason);
  }
  return print_xml(domain);
}

std::string checked_cookie(std::string_view cookie) {
  if (cookie.empty()) return "";
  const pugi::xml_document received = parse_foreign_xml(cookie);
  pugi::xml_document document;
  pugi::xml_node kept = document.append_child("qemu-migration");
  for (const pugi::xpath_node& part : received.first_child().select_nodes(
           "name|uuid|hostname|hostuuid|feature|graphics|lockstate|network|statistics|cpu|"
           "allowReboot|capabilities")) {
    kept.append_copy(part.node());
  }
  return print_xml(kept) + '\0';
}

}  // namespace gangway::libvirt

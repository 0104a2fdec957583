#include "libvirt/migration/port_data.h"

#include <spdlog/spdlog.h>

#include "base/command.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kTimeout = 10s;

// With Open vSwitch's quotes, since libvirt passes it on as it is.
std::string port_data_of(const std::string& device) {
  const CommandResult result = run_command({"ovs-vsctl", "--timeout=5", "--if-exists", "get",
                                            "Interface", device, "external_ids:PortData"},
                                           {}, kTimeout);
  if (result.status == 0) return result.is_silent ? "" : result.output;
  spdlog::warn("reading the data of the Open vSwitch port {}: {}", device, result.output);
  return "";
}

}  // namespace

std::string cookie_with_port_data(const std::string& name, std::string_view begun_cookie) {
  pugi::xml_document cookie;
  pugi::xml_node root = cookie.append_child("qemu-migration");
  pugi::xml_node network = root.append_child("network");
  const pugi::xml_document status = read_status(name);
  // libvirt pairs these with the domain's interfaces by their order, so none may be left out.
  for (const pugi::xpath_node& found : status.select_nodes("domstatus/domain/devices/interface")) {
    const pugi::xml_node card = found.node();
    const std::string data = card.select_node("(.|actual)/virtualport[@type='openvswitch']")
                                 ? port_data_of(card.child("target").attribute("dev").value())
                                 : "";
    pugi::xml_node entry = network.append_child("interface");
    entry.append_attribute("vporttype") = data.empty() ? "none" : "openvswitch";
    if (!data.empty()) entry.append_child("portdata").text() = data.c_str();
  }
  if (!network.select_node("interface/portdata")) return "";
  const pugi::xml_document begun = parse_xml(begun_cookie);
  for (const pugi::xpath_node& part :
       begun.first_child().select_nodes("name|uuid|hostname|hostuuid"))
    root.append_copy(part.node());
  return print_xml(root);
}

}  // namespace gangway::libvirt

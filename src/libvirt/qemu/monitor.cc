#include "libvirt/qemu/monitor.h"

#include <libvirt/libvirt-qemu.h>

namespace gangway::libvirt {

using nlohmann::json;

json ask_qemu(virDomainPtr domain, const std::string& command, const json& arguments) {
  char* reply = nullptr;
  const json question{{"execute", command}, {"arguments", arguments}};
  check(virDomainQemuMonitorCommand(domain, question.dump().c_str(), &reply, 0));
  return json::parse(take(reply)).value("return", json());
}

}  // namespace gangway::libvirt

#include "libvirt/qemu/monitor.h"

#include <libvirt/libvirt-qemu.h>

#include "base/names.h"

namespace gangway::libvirt {

using nlohmann::json;

static json reply_to(virDomainPtr domain, const std::string& command, const json& arguments) {
  char* reply = nullptr;
  const json question{{"execute", command}, {"arguments", arguments}};
  check(virDomainQemuMonitorCommand(domain, question.dump().c_str(), &reply, 0));
  return json::parse(take(reply));
}

json ask_qemu(virDomainPtr domain, const std::string& command, const json& arguments) {
  return reply_to(domain, command, arguments).value("return", json());
}

json order_qemu(virDomainPtr domain, const std::string& command, const json& arguments) {
  json reply = reply_to(domain, command, arguments);
  if (reply.contains("return")) return std::move(reply["return"]);
  throw Error(Error::kFailed, "{}",
              plain_ascii(reply.value(json::json_pointer("/error/desc"), "QEMU has refused it")));
}

}  // namespace gangway::libvirt

#include "libvirt/qemu/inactive_disks.h"

#include <libvirt/libvirt-qemu.h>

#include <regex>

namespace gangway::libvirt {
namespace {

constexpr unsigned long kFirstSafeQemu = 10'000'000;

std::string ask_qemu(const DomainHandle& domain, const std::string& command) {
  char* reply = nullptr;
  check(virDomainQemuMonitorCommand(domain.get(), command.c_str(), &reply, 0));
  return take(reply);
}

}  // namespace

// Those releases have no command for it. But they activate a disk that is to be exported, before
// they find that this export cannot be made. libvirt notes in the domain's log that its monitor was
// used, so no other domain is touched.
void activate_disks(const DomainHandle& domain) {
  unsigned long version = 0;
  check(virConnectGetVersion(virDomainGetConnect(domain.get()), &version));
  if (version >= kFirstSafeQemu || state_of(domain.get()).state != VIR_DOMAIN_PAUSED) return;
  const std::string xml = xml_of(domain);
  if (xml.find("<disk ") == std::string::npos && xml.find("<nvram") == std::string::npos) return;

  const std::string listed =
      ask_qemu(domain, R"({"execute":"query-named-block-nodes","arguments":{"flat":true}})");
  const std::regex node(R"re("node-name":"(libvirt-[-\w]{1,32})")re");
  for (std::sregex_iterator found(listed.begin(), listed.end(), node), end; found != end; ++found) {
    ask_qemu(domain, R"({"execute":"block-export-add","arguments":{"type":"nbd","id":"gangway",)"
                     R"("bitmaps":["gangway-has-no-such-bitmap"],"node-name":")" +
                         found->str(1) + "\"}}");
  }
}

}  // namespace gangway::libvirt

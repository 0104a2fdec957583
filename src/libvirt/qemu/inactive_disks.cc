#include "libvirt/qemu/inactive_disks.h"

#include <libvirt/libvirt-qemu.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

constexpr int kFirstSafeQemu = 10;

std::string ask_qemu(const DomainHandle& domain, const std::string& command) {
  char* reply = nullptr;
  check(virDomainQemuMonitorCommand(domain.get(), command.c_str(), &reply, 0));
  return take(reply);
}

// A domain keeps the QEMU that it was started with, whichever is installed now.
bool is_old_qemu(const DomainHandle& domain) {
  return order_qemu(domain.get(), "query-version")["qemu"]["major"] < kFirstSafeQemu;
}

bool may_have_inactive_disks(const DomainHandle& domain) {
  if (state_of(domain.get()).state != VIR_DOMAIN_PAUSED) return false;
  const pugi::xml_document xml = xml_without_waiting(domain);
  return !!xml.select_node("domain[devices/disk or os/nvram or os/loader[@type='pflash']]");
}

}  // namespace

// A device has no permissions on its disk until that is active. The command is not stable, but the
// releases that are asked no longer change.
bool has_inactive_disks(const DomainHandle& domain) {
  if (!may_have_inactive_disks(domain) || !is_old_qemu(domain)) return false;
  auto reply = nlohmann::json::parse(ask_qemu(domain, R"({"execute":"x-debug-query-block-graph"})"),
                                     nullptr, /*allow_exceptions=*/false);
  if (!reply.contains("return"))
    throw Error(Error::kFailed, "QEMU does not say whether its disks are active");
  return std::ranges::any_of(reply["return"]["edges"], [](nlohmann::json& edge) {
    return edge["name"] == "root" && edge["perm"].empty();
  });
}

// Older releases have no command for it. But they activate a disk that is to be exported, before
// they find that this export cannot be made. libvirt notes in the domain's log that its monitor was
// used, so no other domain is touched.
void activate_disks(const DomainHandle& domain) {
  if (!may_have_inactive_disks(domain)) return;
  if (!is_old_qemu(domain)) {
    order_qemu(domain.get(), "blockdev-set-active", {{"active", true}});
    return;
  }
  const std::string listed =
      ask_qemu(domain, R"({"execute":"query-named-block-nodes","arguments":{"flat":true}})");
  const std::regex node(R"re("node-name":"(libvirt-[-\w]{1,32})")re");
  for (std::sregex_iterator found(listed.begin(), listed.end(), node), end; found != end; ++found) {
    ask_qemu(domain, R"({"execute":"block-export-add","arguments":{"type":"nbd","id":"gangway",)"
                     R"("bitmaps":["gangway-has-no-such-bitmap"],"node-name":")" +
                         found->str(1) + "\"}}");
  }
}

bool is_left_by_migration(virDomainPtr domain) {
  return order_qemu(domain, "query-status").value("status", "") == "postmigrate";
}

}  // namespace gangway::libvirt

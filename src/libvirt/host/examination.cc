#include "libvirt/host/examination.h"

#include <sys/utsname.h>

#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

std::string version_from(virConnectPtr connection, decltype(&virConnectGetVersion) ask) {
  unsigned long version = 0;
  check(ask(connection, &version));
  return fmt::format("{}.{}.{}", version / 1'000'000, version / 1000 % 1000, version % 1000);
}

}  // namespace

proto::ExaminedHost examine(virConnectPtr connection) {
  const pugi::xml_document document = parse_xml(take(virConnectGetCapabilities(connection)));
  const pugi::xml_node capabilities = document.first_child();
  utsname system{};
  ::uname(&system);
  proto::ExaminedHost found;
  found.set_libvirt_host_uuid(capabilities.child("host").child_value("uuid"));
  proto::Platform& platform = *found.mutable_platform();
  platform.set_kernel(system.release);
  platform.set_libvirt(version_from(connection, virConnectGetLibVersion));
  platform.set_qemu(version_from(connection, virConnectGetVersion));
  platform.set_kvm(!!capabilities.select_node("guest/arch[@name='x86_64']/domain[@type='kvm']"));
  // An image on shared storage can make QEMU open any file that QEMU's user may open.
  const bool is_root =
      !!capabilities.select_node("host/secmodel[model='dac']/baselabel[starts-with(., '+0:')]");
  if (is_root || !capabilities.select_node("host/secmodel[model='apparmor' or model='selinux']")) {
    proto::Finding& finding = *found.add_findings();
    finding.set_topic("confinement");
    finding.set_text(
        fmt::format("QEMU {}, so whoever can write a disk image can reach this host's files",
                    is_root ? "runs as root" : "has no AppArmor or SELinux profile"));
    finding.set_remedy("Set `user` and `security_driver` in /etc/libvirt/qemu.conf.");
  }
  return found;
}

}  // namespace gangway::libvirt

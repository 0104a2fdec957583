#include "libvirt/host/examination.h"

#include <sys/utsname.h>

#include "libvirt/connection/xml.h"
#include "libvirt/host/lock_manager.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/reach.h"

namespace gangway::libvirt {
namespace {

std::string version_from(virConnectPtr connection, decltype(&virConnectGetVersion) ask) {
  unsigned long version = 0;
  check(ask(connection, &version));
  return fmt::format("{}.{}.{}", version / 1'000'000, version / 1000 % 1000, version % 1000);
}

bool is_unlocked(pugi::xml_node disk) {
  const Path file = disk.child("source").attribute("file").value();
  return file_id(file) ? lacks_locks(file)
                       : std::string_view(disk.attribute("type").value()) != "file";
}

// A host whose system disk is restored starts the domains that it had then, wherever they run now.
void check_locks(virConnectPtr connection, proto::ExaminedHost& found) {
  const LockManager manager("/etc/libvirt", is_on_shared_storage);
  proto::Finding finding;
  for (const DomainHandle& domain : list_domains(connection, VIR_CONNECT_LIST_DOMAINS_AUTOSTART)) {
    try {
      const pugi::xml_document xml = parse_xml(xml_of(domain));
      const auto disks = xml.select_nodes(
          "domain/devices/disk[source and not(readonly or shareable or @type='volume')]");
      const bool is_running = state_of(domain.get()).state == VIR_DOMAIN_RUNNING;
      const auto is_open = [&](const pugi::xpath_node& disk) {
        return is_unlocked(disk.node()) && !manager.protects(disk.node(), is_running);
      };
      if (std::any_of(disks.begin(), disks.end(), is_open))
        finding.add_guests(virDomainGetName(domain.get()));
    } catch (const Error&) {
      continue;  // it has just gone, or is arriving
    }
  }
  if (finding.guests().empty()) return;
  finding.set_topic("locks");
  finding.set_text("it has autostart, and no lock keeps a second host from writing to its disks");
  finding.set_remedy(
      "Set up `lock_manager` in /etc/libvirt/qemu.conf, with a lockspace on shared storage. Then "
      "restart libvirtd and the domain. A disk on the network needs a <lease>.");
  *found.add_findings() = std::move(finding);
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
  check_locks(connection, found);
  return found;
}

}  // namespace gangway::libvirt

#include "libvirt/host/trial.h"

#include "base/file.h"
#include "base/names.h"
#include "libvirt/host/trial_firmware.h"
#include "libvirt/inventory/description.h"

namespace gangway::libvirt {
namespace {

// AppArmor and SELinux let QEMU boot from this directory.
constexpr char kFirmware[] = "/var/lib/libvirt/boot/gangway-trial.rom";

constexpr char kDomain[] = R"(<domain type='{type}'>
  <name>{name}</name>
  <description>Made by `gangway doctor --trial`. It ends by itself.</description>
  <metadata><g:guest xmlns:g='{uri}' tenant='{name}' isolated='true'/></metadata>
  <memory unit='bytes'>{memory}</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type><loader type='rom'>{firmware}</loader></os>
  <on_reboot>destroy</on_reboot>
  <devices><controller type='usb' model='none'/><memballoon model='none'/></devices>
</domain>)";

}  // namespace

void write_trial_firmware() {
  std::filesystem::create_directories(Path(kFirmware).parent_path());
  replace_file(kFirmware, trial_firmware(), 0644);
}

void start_trial_domain(virConnectPtr connection, const std::string& name, bool kvm) {
  check_name("a domain", name);
  const std::string xml =
      fmt::format(kDomain, fmt::arg("type", kvm ? "kvm" : "qemu"), fmt::arg("name", name),
                  fmt::arg("uri", kMetadataUri), fmt::arg("memory", kTrialMemoryBytes),
                  fmt::arg("firmware", kFirmware));
  virDomainFree(check(virDomainCreateXML(connection, xml.c_str(), 0)));
}

void remove_trial_domains(virConnectPtr connection, const std::vector<std::string>& uuids) {
  std::filesystem::remove(kFirmware);  // first, so that no move can bring the domain afterwards
  for (const std::string& uuid : uuids) {
    const DomainHandle domain = find_domain(connection, uuid);
    try {
      if (!domain) continue;
      const pugi::xml_document xml = xml_without_waiting(domain);
      if (xml.first_child().child("os").child_value("loader") == std::string_view(kFirmware))
        check(virDomainDestroy(domain.get()));
    } catch (const Error&) {
      if (find_domain(connection, uuid)) throw;  // or else it has just ended
    }
  }
}

}  // namespace gangway::libvirt

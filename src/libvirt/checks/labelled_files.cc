#include "libvirt/checks/labelled_files.h"

#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/xattr.h>

#include <sstream>

#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

// From <domain>. What libvirt makes itself, such as a log or a socket that listens, is left out.
constexpr char kLabelled[] =
    "(devices/serial|devices/parallel|devices/console|devices/channel)"
    "[@type='dev' or @type='pipe' or (@type='unix' and source/@mode='connect')]"
    "/source[not(seclabel[@model='dac'][@relabel='no'])]/@path|"
    "devices/input/source/@evdev|devices/input/source/@dev|devices/graphics/gl/@rendernode|"
    "devices/memory/source/path|sysinfo[@type='fwcfg']/entry/@file|"
    "os/kernel|os/initrd|os/shim|os/dtb|os/acpi/table";

std::string owner_of(const Path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return "";
  return fmt::format("+{}:+{}", status.st_uid, status.st_gid);
}

int64_t number_on(const Path& path, const char* attribute) {
  char text[32] = {};
  return ::getxattr(path.c_str(), attribute, text, sizeof text - 1) > 0 ? std::atoll(text) : 0;
}

// libvirt counts a file's users in its attributes, and ignores a count from an earlier boot.
bool is_in_use(const Path& path) {
  constexpr int64_t kSlackSeconds = 60;  // it may take the time of the boot from another source
  struct sysinfo host{};
  ::sysinfo(&host);
  return number_on(path, "trusted.libvirt.security.ref_dac") > 0 &&
         number_on(path, "trusted.libvirt.security.timestamp_dac") >
             std::time(nullptr) - host.uptime - kSlackSeconds;
}

}  // namespace

std::set<std::string> label_needs_of(virConnectPtr connection, pugi::xml_node domain) {
  std::set<std::string> needs;
  const pugi::xpath_node_set files = domain.select_nodes(kLabelled);
  if (files.empty()) return needs;
  const std::vector<Path> disks = paths_at_risk_in_start(connection, domain);
  if (disks.empty()) return needs;
  const bool has_own_user = !!domain.select_node("seclabel[@model='dac'][@type='static']");
  const std::string of_domain = has_own_user ? owner_of(disks.front()) : "qemu";
  for (const pugi::xpath_node& file : files) {
    const bool has_label = !!file.parent().select_node("self::source/seclabel[@model='dac']/label");
    const std::string path = pugi::xpath_query(".").evaluate_string(file);
    const std::string need = fmt::format("label {} {}", has_label ? "any" : of_domain, path);
    if (file.parent().select_node("parent::*[@type='pipe']") && !owner_of(path + ".in").empty()) {
      needs.insert({need + ".in", need + ".out"});
    } else {
      needs.insert(need);
    }
  }
  return needs;
}

// Any host can have this asked. So it tells nothing of a file that no domain may use.
std::string why_label_fails(virConnectPtr connection, const std::string& need,
                            const Allowed& allowed) {
  std::istringstream words(need);
  std::string kind, wanted, path;
  words >> kind >> wanted;
  std::getline(words.ignore(), path, '\0');
  if (!is_open_to_domains(path, allowed)) return "";
  const std::string owner = owner_of(path);
  if (owner.empty()) return fmt::format("has no file {}", path);
  if (wanted == "any" || !is_in_use(path)) return "";
  if (owner == (wanted == "qemu" ? user_of_qemu(connection) : wanted)) return "";
  return fmt::format("has given {} to a domain that runs as another user", path);
}

}  // namespace gangway::libvirt

#include "libvirt/checks/pins.h"

#include <fmt/format.h>

#include <regex>

#include "guest/process/numa.h"
#include "guest/process/procfs.h"

namespace gangway::libvirt {
namespace {

using guest::NumberSet;
using guest::procfs::first_line;

// With cpusets, libvirt also gives each list to the kernel as it is.
bool uses_cpusets(const Path& root) {
  const std::regex own_list(R"((^|\n)\s*cgroup_controllers\s*=\s*\[([^\]]*))");
  const std::string settings = guest::procfs::read(root / "etc/libvirt/qemu.conf").value_or("");
  std::smatch found;
  if (std::regex_search(settings, found, own_list) &&
      found.str(2).find("cpuset") == std::string::npos)
    return false;
  std::error_code none;
  return first_line(root / "sys/fs/cgroup/cgroup.controllers").find("cpuset") !=
             std::string::npos ||
         std::filesystem::exists(root / "sys/fs/cgroup/cpuset", none);
}

}  // namespace

// libvirt prints each list in its simplest form. A processor that is not plugged has no thread.
std::set<std::string> pin_needs_of(pugi::xml_node domain) {
  std::set<std::string> needs;
  for (const pugi::xpath_node& pin : domain.select_nodes(
           "(vcpu[not(../cputune/emulatorpin)] | cputune/emulatorpin | cputune/iothreadpin |"
           " cputune/vcpupin[not(@vcpu = ../../vcpus/vcpu[@enabled='no']/@id)]"
           "[../../vcpus or not(@vcpu >= ../../vcpu/@current)])/@cpuset")) {
    needs.insert(fmt::format("cores {}", pin.attribute().value()));
  }
  for (const pugi::xpath_node& nodes :
       domain.select_nodes("numatune/*/@nodeset | devices/memory/source/nodemask/text()")) {
    needs.insert(
        fmt::format("nodes {}", nodes.node() ? nodes.node().value() : nodes.attribute().value()));
  }
  return needs;
}

std::string why_no_cores(const std::string& list, const Path& root) {
  const NumberSet wanted = guest::parse_number_list(list);
  const std::string online = first_line(root / "sys/devices/system/cpu/online");
  const NumberSet possible =
      guest::parse_number_list(first_line(root / "sys/devices/system/cpu/possible"));
  if (online.empty() || ((wanted & guest::parse_number_list(online)).any() &&
                         ((wanted & ~possible).none() || !uses_cpusets(root))))
    return "";
  return fmt::format("has the cores {}, and it is pinned to {:.100}", online, list);
}

std::string why_no_nodes(const std::string& list, const Path& root) {
  const std::string own = first_line(root / "sys/devices/system/node/has_memory");
  if (own.empty() || (guest::parse_number_list(list) & ~guest::parse_number_list(own)).none())
    return "";
  return fmt::format("has the NUMA nodes {}, and its memory belongs on {:.100}", own, list);
}

}  // namespace gangway::libvirt

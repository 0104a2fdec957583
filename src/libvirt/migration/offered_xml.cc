#include "libvirt/migration/offered_xml.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

namespace gangway::libvirt {

// The balloon's size may change at any time, and travels in the device state.
std::string hardware_of(std::string xml) {
  const size_t begin = xml.find("<currentMemory");
  if (begin != std::string::npos) xml.erase(begin, xml.find('\n', begin) - begin);
  return xml;
}

// These machines have few devices, or do not describe them. Their state is 18 KB or more, and any
// other's 76 KB or more.
bool has_small_state(const std::string& xml) {
  constexpr const char* kMachines[] = {
      "microvm",        "isapc",         "pc-i440fx-1.",      "pc-i440fx-2.0",
      "pc-i440fx-2.1'", "pc-i440fx-2.2", "pc-i440fx-rhel7.0", "pc-i440fx-rhel7.1"};
  return std::ranges::any_of(kMachines, [&](const char* machine) {
    return absl::StrContains(xml, fmt::format("machine='{}", machine));
  });
}

}  // namespace gangway::libvirt

#pragma once

#include <set>
#include <string>

namespace gangway::libvirt {

// Reserves an arriving domain's name, files, taps and ports, from the check of its neighbours until
// libvirt has it. Two arrivals would otherwise both find the same one free. Any thread may call.
class ArrivalClaim {
 public:
  // Waits for the arrivals that have claimed any of them. Throws Error::kConflict if that takes
  // long.
  explicit ArrivalClaim(std::string_view xml);
  ArrivalClaim(const ArrivalClaim&) = delete;
  ~ArrivalClaim();

 private:
  const std::set<std::string> names_;
};

}  // namespace gangway::libvirt

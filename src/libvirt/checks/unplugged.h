// The part of a virtio-mem device that is neither plugged nor requested. It is in the domain's
// <memory> and in QEMU's addresses, but the host does not have to provide it.
#pragma once

#include <algorithm>
#include <pugixml.hpp>

#include "base/units.h"

namespace gangway::libvirt {

// For a <memory> among the devices. libvirt prints every size in KiB.
inline int64_t unplugged_kib_of(pugi::xml_node device) {
  if (device.attribute("model").value() != std::string_view("virtio-mem")) return 0;
  const auto kib = [&](const char* name) {
    return device.child("target").child(name).text().as_llong();
  };
  return kib("size") - std::min(kib("size"), std::max(kib("requested"), kib("current")));
}

inline uint64_t plugged_bytes_of(pugi::xml_node domain) {
  uint64_t kib = domain.child("memory").text().as_ullong();
  for (const pugi::xml_node device : domain.child("devices").children("memory"))
    kib -= std::min<uint64_t>(kib, unplugged_kib_of(device));
  return kib * kKiB;
}

}  // namespace gangway::libvirt

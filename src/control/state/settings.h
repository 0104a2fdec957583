#pragma once

#include <string>
#include <vector>

#include "etcd/client.h"
#include "nova/settings.h"

namespace gangway::control {

constexpr uint64_t kMinCap = 2'000'000;  // below it, heartbeats alone would crowd an uplink

struct Settings {
  uint64_t default_cap = 0;  // bits a second
  uint32_t copies = 2;
  etcd::Members store_members;  // so that no drain takes a majority of them away
  std::string rack;             // in which this control host stands, or empty
  std::string boot_id;          // of this control host
  // The key of another control host's settings, if this one has never been able to read them. They
  // may ask for more copies. The coordinator sets it.
  std::string unknown;
  std::string member_address;  // this host's entry of store_members; empty with an external store
  std::optional<nova::CloudSettings> nova;
  std::string system_root;  // for sign_of_shutdown(); empty if other hosts share this one's system
};

}  // namespace gangway::control

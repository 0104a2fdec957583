#pragma once

#include "control/state/records.h"

namespace gangway::control {

// What the coordinator keeps of one host's proto::Inventory. Its texts are safe to print.
struct Listing {
  // A host may have been taken over, so an inventory beyond these limits is refused whole.
  static constexpr int kMaxDomains = 4096;
  static constexpr size_t kMaxBytes = 8 * kMiB;

  struct Domain {
    std::string name;  // libvirt's
    proto::Inventory::Domain::State state{};
    bool is_described = false;  // it is active, and its definition is well formed
    std::string later_on{};     // the last other host to list a process of it, since this list
    uint64_t disks = 0;         // these two are as in proto::BootDisks
    int64_t defined_unix_ns = 0;
  };

  bool has_process_of(const std::string& uuid) const {
    return value_at(domains, uuid).state != proto::Inventory::Domain::SHUT_OFF;
  }

  uint64_t digest = 0;                    // 0 if the host has given none
  std::map<std::string, Domain> domains;  // by UUID
  std::map<std::string, Time> left_at;    // by UUID, at the latest: the domains that have just gone
  std::vector<std::string> undescribed;   // those that have a process, but no description
  std::vector<proto::Inventory::Fence> fences;
  PagePools pools;
  proto::Inventory::Nova nova;
  std::string tidying_up;  // after this guest, which has left; or empty
};

// Guests' records that are made from an inventory, by UUID.
using ListedGuests = std::map<std::string, Records::Listed>;

// Throws Error::kInvalid if the answer has no inventory, or one that is too large.
std::pair<Listing, ListedGuests> read_listing(const proto::LibvirtAnswer& answer);

Records::Listed running_on(const std::string& host, const proto::GuestDefinition& domain);

}  // namespace gangway::control

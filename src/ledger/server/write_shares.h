#pragma once

#include <map>

#include "etcd/client.h"

namespace gangway::ledger {

// Bounds the rate at which each host can make this control host write to the store. The store
// keeps every version until its next compaction, so a limit on records alone would not keep a
// host from filling it. Loop only.
class WriteShares {
 public:
  // Throws Error::kUnknown, and charges nothing, if that host has lately written too much.
  // `later_bytes` are what the coordinator will write because of it.
  void charge(const std::string& host, const etcd::Transaction& transaction,
              size_t later_bytes = 0);

 private:
  std::map<std::string, Time> paid_until_;  // by host
  Time next_warning_;
};

}  // namespace gangway::ledger

// The keys with which an era of the store begins. ledger/server/lineage.h explains eras. No I/O.
#pragma once

#include "etcd/supervisor/history.h"

namespace gangway::etcd {

// Every write of the ledger includes this key. etcd can compare a key's revision, but not the
// store's.
inline constexpr const char* kLatestKey = "/gangway/latest";

// This key exists only during its era. Two stores may have written their histories at the same
// revision, so a transaction that expected kHistoryKey alone could succeed in the wrong one.
std::string key_of_era(uint64_t era);

// `entry` is that of kHistoryKey. Both throw Error::kCorrupt if it is unreadable.
proto::HistoryRecord parse_history(const Entry& entry);
Transaction era_after(const Entry& entry, uint64_t era);

}  // namespace gangway::etcd

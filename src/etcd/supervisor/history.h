// Tells whether one store descends from another. ledger/server/lineage.h explains eras, and writes
// the history. No I/O.
#pragma once

#include "etcd/client.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

inline constexpr std::string_view kHistoryKey = "/gangway/history";
// A supervisor writes this once for each restore. Its StoreMark's `store` names the backup.
inline constexpr std::string_view kRestoredKey = "/gangway/former/restored";
// A supervisor writes this after all members were down together. Their disks may then have been put
// back to an earlier time, which nothing on them shows.
inline constexpr std::string_view kRestartedKey = "/gangway/former/restarted";

// A control host's daemon adds one at each start, and after each outage. These take 15 KB.
constexpr int kMaxPastEras = 1000;

// Whether the mark lies in this history, or will once its latest era has reached that revision.
bool includes(const proto::HistoryRecord& history, Revision era_began,
              const proto::StoreMark& mark);

// Whether a store that has come as far as `later` holds all that `earlier` held.
bool descends_from(const proto::SeenHistory& later, const proto::SeenHistory& earlier);

}  // namespace gangway::etcd

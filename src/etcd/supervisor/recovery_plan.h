// Decides which members may vote when the store has no majority and any disk may be an old one. No
// I/O.
//
// Every acknowledged write reached a majority of the logs. Unless all of those were lost, the most
// advanced log therefore holds it (Raft's own argument). A member that lags may have forgotten
// what it promised, so those that lag are started only as a minority, which cannot elect one of
// its own. The rest rejoin afterwards as new members.
#pragma once

#include <map>
#include <set>
#include <string>

#include "etcd/supervisor/wal.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

using Logs = std::map<std::string, LogEnd>;
// For each member, the voters that it last knew. A member that has noted none is left out.
using KnownVoters = std::map<std::string, std::set<std::string>>;
using Plan = std::map<std::string, proto::StartMember::How>;

inline size_t majority_of(size_t members) { return members / 2 + 1; }

// Terms and indexes compare only the logs of one store. Throws Error::kConflict if two of these
// members are of different stores, or if one is of a backup that has gone its own way.
void check_one_store(const std::map<std::string, proto::SeenHistory>& histories);

// What a member's log says of seats: see proto::HaltedMember.
struct Seats {
  uint64_t own = 0;
  std::set<uint64_t> unseated;
};
// Sets `has_no_vote` for a member that gave its seat up to rejoin, and stopped before it could
// replace its log. Only another member's log can show that, and only the best one is believed.
void mark_unseated(size_t members, Logs& halted, const std::map<std::string, Seats>& seats,
                   const std::set<std::string>& abandoned);

// `halted` has the logs of every member but perhaps the `abandoned`,
// whose logs an administrator has given up. Each `round` tries other laggards, since one may turn
// out to have no vote. Throws Error::kConflict, saying why, if it cannot be done safely.
//
// `lacks_seats` says that an empty member could not be started, since it has a new address.
Plan plan_recovery(size_t members, const Logs& halted, const std::set<std::string>& abandoned,
                   size_t round, bool lacks_seats = false, const KnownVoters& known = {});

}  // namespace gangway::etcd

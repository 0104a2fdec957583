#pragma once

#include <set>

#include "etcd/supervisor/supervisor.h"
#include "net/network.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

// What the supervisors that answered have said, by name.
using PeerStates = std::map<std::string, proto::SupervisorState>;

Task<PeerStates> poll_peers(net::Network& network, const Members& members);

// Starts a store that has no majority, or founds one: the sequence in proto/store.proto, around
// plan_recovery(). Only one supervisor may do so, since two plans together could start a majority
// that lags. Loop only.
class QuorumRecovery {
 public:
  QuorumRecovery(const SupervisorSettings& settings, net::Network& network);

  // The supervisor that leads a recovery: the first by name that is not abandoned.
  const std::string& leader() const;
  // To be called again and again while no member serves. Throws Error, saying what stands in the
  // way, unless it has started the store or expects it to come up by itself.
  Task<> consider(const PeerStates& peers);
  void store_serves();

 private:
  Task<> recover(const PeerStates& peers);
  Task<net::ConnectionPtr> supervisor(const std::string& name);

  const SupervisorSettings& settings_;
  net::Network& network_;
  std::set<std::string> abandoned_;  // for one outage only
  size_t needed_;                    // running members, for an election
  size_t rounds_ = 0;                // in this outage
  bool lacks_seats_ = false;         // see plan_recovery()
  std::optional<Time> waiting_since_;
};

}  // namespace gangway::etcd

#pragma once

#include "etcd/supervisor/supervisor.h"
#include "net/network.h"

namespace gangway::etcd {

// Lets one supervisor at a time restart its etcd. All see new TLS files at about the same moment.
//
// A record in the store names the last supervisor that took the turn, and the state that it was in.
// Its turn is over once it serves in another state, so nobody has to give a turn back. Loop only.
class RestartTurn {
 public:
  RestartTurn(const SupervisorSettings& settings, net::Network& network);

  // A store of one or two members never has a vote to spare. There it is enough that all serve.
  enum class Needs { kOnlyTheTurn, kASpareVote };
  // Returns whether this member may restart now. Throws Error if the store does not answer.
  Task<bool> try_take(Needs needs);

 private:
  const SupervisorSettings& settings_;
  net::Network& network_;
  Client etcd_;
  Revision seen_ = 0;  // the record's
  Time seen_since_;
};

}  // namespace gangway::etcd

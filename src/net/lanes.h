#pragma once

#include <map>

#include "net/router.h"

namespace gangway::net {

class Network;

// Gives a busy connection between two hosts more TCP connections, its lanes. One TCP connection is
// limited by one core's encryption, one path through the network, and one grant at a time.
//
// A connection and its lanes count as one. They share a pacer, handlers see only the first, and if
// any of them fails, all are closed. Only Connection::bulk_lane() puts calls on a lane. It lives as
// long as the loop runs. Loop only.
class Lanes {
 public:
  static constexpr size_t kMaxLanes = 8;

  Lanes(Network& network, Router& router);

  // Has a connection that this host dialled at `address` widened whenever it is busy.
  void widen_when_busy(Connection& connection, std::string address);
  // Adds two lanes, unless it has enough. If they cannot be dialled, it goes on without them.
  Task<> widen(ConnectionPtr connection, std::string address);

 private:
  Network& network_;
  std::map<std::pair<std::string, uint64_t>, std::weak_ptr<Connection>> allowed_;  // by peer and id
};

}  // namespace gangway::net

#pragma once

#include <map>

#include "net/connection.h"

namespace gangway::net {

// A daemon's open connections, by peer, and the limits that hold for a peer however many it has.
// It lives as long as the loop runs. Loop only.
class Peers {
 public:
  static constexpr size_t kMaxConnectionsEach = 512;

  // Throws Error::kDenied if the peer is no daemon, or Error::kNoRoom if it has had enough.
  void admit(const ConnectionPtr& connection);

  // Limits the daemon's own memory, to protect the guests' memory from a hostile host. While the
  // daemon is over the limit, it disconnects the hosts that add to it. It never disconnects control
  // hosts, so that moves can always be decided.
  void limit_memory(uint64_t bytes) { memory_limit_ = bytes; }
  // Whether the daemon is over that limit by its own needs. What a flooding host has put there does
  // not count, or that host could have this one taken for unfit. But a flood does not excuse a
  // daemon that was short of memory before it began, nor once its last call has ended. Its host is
  // not admitted again while the daemon is over the limit.
  bool is_short_of_memory();

  // Closes the connections of revoked certificates as they come to be so. Never returns.
  Task<> expel_revoked(Credentials& credentials);

  // For a daemon that has fallen so far behind that its peers may take it for dead.
  void send_heartbeats();

  std::vector<ConnectionPtr> open_connections() const;

 private:
  bool is_over_memory_limit();
  bool is_barred(const std::string& host);
  bool may_hold_a_flood() const;
  void check_memory(Connection& latest);

  std::multimap<std::string, std::weak_ptr<Connection>> connections_;  // by the peer's name
  uint64_t memory_limit_ = UINT64_MAX;
  Time next_trim_;
  Time flood_began_;
  Time flooded_until_;
  std::map<std::string, Time> flooders_;  // until when each one's flood may linger
  std::optional<Time> short_since_;
};

}  // namespace gangway::net

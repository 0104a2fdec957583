#pragma once

#include "base/async.h"
#include "board.h"
#include "net/identity.h"

namespace gangway::bench {

struct Rack {
  struct Host {
    std::string fingerprint;
    std::string address;
    net::TlsFiles tls;
  };
  std::vector<Host> hosts;
  size_t servers = 0;      // the first of the hosts
  size_t open_offers = 0;  // on each host

  // Only a host in the view is asked what it has, and one must be left.
  bool can_lose_a_server() const { return servers == hosts.size() && servers > 1; }
};

// Plays one host from start to end: it serves its shares, claims the pages of its guests, and then
// sees the rack through the loss of its last host. Its figures go on the board.
Task<> play_host(const Rack& rack, size_t number, const Fleet& fleet, Board& board);

}  // namespace gangway::bench

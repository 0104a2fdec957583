#pragma once

#include <cstdint>
#include <vector>

namespace gangway::net {

// What one TCP connection of this machine has carried, with headers and acknowledgements.
struct SocketTraffic {
  uint64_t id = 0;
  uint32_t local_ip = 0;  // in the host's byte order
  uint32_t peer_ip = 0;
  uint16_t local_port = 0;
  uint16_t peer_port = 0;
  uint64_t sent = 0;
  uint64_t received = 0;
};

// Asks the kernel for the connections of all processes, as `ss` does. It blocks, and throws Error.
std::vector<SocketTraffic> list_socket_traffic();

}  // namespace gangway::net

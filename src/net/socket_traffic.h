#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace gangway::net {

// What one TCP connection of this machine has carried, with headers and acknowledgements.
struct SocketTraffic {
  using Ip = std::array<uint8_t, 16>;  // an IPv4 address is mapped, as in ::ffff:10.0.0.1

  uint64_t id = 0;
  Ip local_ip{};
  Ip peer_ip{};
  uint16_t local_port = 0;
  uint16_t peer_port = 0;
  uint64_t sent = 0;
  uint64_t received = 0;
};

// Asks the kernel for the connections of all processes, as `ss` does. It blocks, and throws Error.
std::vector<SocketTraffic> list_socket_traffic();

}  // namespace gangway::net

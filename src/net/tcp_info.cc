// Apart from the rest because the kernel's header clashes with the C library's, which lacks these
// fields.
#include "net/tcp_info.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/error.h"

namespace gangway::net {

TcpInfo tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  sockaddr_in6 own{};
  socklen_t own_size = sizeof own;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      getsockname(socket, reinterpret_cast<sockaddr*>(&own), &own_size) != 0) {
    throw system_error("asking for a connection's counters");
  }
  const bool is_ipv6 = own.sin6_family == AF_INET6 && !IN6_IS_ADDR_V4MAPPED(&own.sin6_addr);
  const size_t headers = is_ipv6 ? kIpv6PacketHeaders : kPacketHeaders;
  return {.acknowledged = info.tcpi_bytes_acked,
          .wire_bytes = info.tcpi_bytes_sent + uint64_t{info.tcpi_segs_out} * headers,
          .wire_bytes_received = info.tcpi_bytes_received + uint64_t{info.tcpi_segs_in} * headers,
          .segment_size = std::max<size_t>(info.tcpi_snd_mss, 536),
          .packet_headers = headers,
          .round_trip_us = info.tcpi_rtt,
          .min_round_trip_us = info.tcpi_min_rtt};
}

}  // namespace gangway::net

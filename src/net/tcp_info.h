#pragma once

#include <cstddef>
#include <cstdint>

namespace gangway::net {

constexpr size_t kPacketHeaders = 14 + 20 + 32;  // Ethernet, IPv4, and TCP with timestamps
constexpr size_t kIpv6PacketHeaders = kPacketHeaders + 20;

// What a stream that is held back still sends, so that TCP finds out when its peer is back.
constexpr size_t kHeldSegmentsPerSecond = 2;

// What the kernel knows of a connection.
struct TcpInfo {
  uint64_t acknowledged = 0;  // bytes of the stream
  uint64_t wire_bytes = 0;    // with headers, acknowledgements and retransmissions
  uint64_t wire_bytes_received = 0;
  size_t segment_size = 536;
  size_t packet_headers = kPacketHeaders;
  uint32_t round_trip_us = 0;  // lately
  uint32_t min_round_trip_us = 0;
};

TcpInfo tcp_info_of(int socket);

}  // namespace gangway::net

#include "net/address.h"

#include "net/socket_traffic.h"
#include "net/tcp_info.h"
#include "support/loopback.h"

namespace gangway::net {
namespace {

using asio::ip::tcp;

TEST(Addresses, EachEndpointHasOneText) {
  EXPECT_EQ(text_of(parse_address("[FD00:0:0::01]:7420")), "[fd00::1]:7420");
  EXPECT_EQ(text_of(parse_address("[::ffff:10.0.0.1]:7420")), "10.0.0.1:7420");
  EXPECT_EQ(text_of(parse_address("localhost:7420")), "127.0.0.1:7420");
}

TEST(Addresses, OnlyAnIpv6AddressHasBrackets) {
  for (const char* bad : {"fd00::1:7420", "[fd00::1]", "[fd00::1:7420", "[10.0.0.1]:7420", "[]:1",
                          ":7420", "name:65536", "[[::1]]:7420"}) {
    EXPECT_FALSE(split_address(bad)) << bad;
  }
}

// The bytes that the cap counts for each packet of a new connection, by both ways of asking.
std::pair<size_t, size_t> headers_counted(const char* listen_on, const char* call) {
  tcp::acceptor acceptor(loop(), {asio::ip::make_address(listen_on), 0});
  tcp::socket client(loop());
  client.connect({asio::ip::make_address(call), acceptor.local_endpoint().port()});
  tcp::socket server = acceptor.accept();
  const TcpInfo own = tcp_info_of(server.native_handle());
  const size_t packets = own.wire_bytes_received / own.packet_headers;
  for (const SocketTraffic& each : list_socket_traffic()) {
    if (each.local_port == acceptor.local_endpoint().port() &&
        each.peer_port == client.local_endpoint().port()) {
      return {own.packet_headers, each.received / packets};
    }
  }
  return {own.packet_headers, 0};
}

TEST(Addresses, TheCapCountsTheLargerHeadersOfIpv6) {
  using testing::Pair;
  EXPECT_THAT(headers_counted("::1", "::1"), Pair(86, 86));
  EXPECT_THAT(headers_counted("127.0.0.1", "127.0.0.1"), Pair(66, 66));
  EXPECT_THAT(headers_counted("::ffff:127.0.0.1", "127.0.0.1"), Pair(66, 66));
}

}  // namespace
}  // namespace gangway::net

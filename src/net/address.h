// Addresses as text: "10.0.0.1:7420", "[fd00::1]:7420" or "name:7420". Nothing here looks a name
// up.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <string_view>

namespace gangway::net {

struct HostAndPort {
  std::string host;  // without brackets
  uint16_t port = 0;
};

// Nothing unless it has one of those forms.
std::optional<HostAndPort> split_address(std::string_view address);

// The IP address that `host` spells, with or without brackets. Nothing for a name.
std::optional<boost::asio::ip::address> ip_in(std::string_view host);
// The IPv4 address for which an IPv6 socket has that one, such as ::ffff:10.0.0.1; or else itself.
boost::asio::ip::address unmapped(const boost::asio::ip::address& ip);

// Each endpoint has only one such text, so that addresses can be compared as text.
std::string text_of(const boost::asio::ip::tcp::endpoint& endpoint);

bool is_loopback(std::string_view address);

}  // namespace gangway::net

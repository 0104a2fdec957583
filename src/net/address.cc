#include "net/address.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace gangway::net {
namespace {

namespace ip = boost::asio::ip;

std::string_view without_brackets(std::string_view host) {
  const bool has_them = host.starts_with('[') && host.ends_with(']');
  return has_them ? host.substr(1, host.size() - 2) : host;
}

}  // namespace

std::optional<HostAndPort> split_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  int port = 0;
  if (colon == address.npos || !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) ||
      port < 0 || port > UINT16_MAX) {
    return std::nullopt;
  }
  const std::string host(without_brackets(address.substr(0, colon)));
  const bool had_brackets = host.size() != colon;
  if (host.empty() || host.find_first_of("[]") != host.npos ||
      absl::StrContains(host, ':') != had_brackets) {
    return std::nullopt;
  }
  return HostAndPort{host, static_cast<uint16_t>(port)};
}

std::optional<ip::address> ip_in(std::string_view host) {
  boost::system::error_code is_a_name;
  const ip::address found = ip::make_address(without_brackets(host), is_a_name);
  return is_a_name ? std::nullopt : std::optional(unmapped(found));
}

ip::address unmapped(const ip::address& ip) {
  if (!ip.is_v6() || !ip.to_v6().is_v4_mapped()) return ip;
  return make_address_v4(ip::v4_mapped, ip.to_v6());
}

std::string text_of(const ip::tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

bool is_loopback(std::string_view address) {
  return address.starts_with("127.") || address.starts_with("[::1]:");
}

}  // namespace gangway::net

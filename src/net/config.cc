#include "net/config.h"

#include <absl/strings/match.h>

#include "net/address.h"

namespace gangway::net {
namespace {

// Returns an IP address in its one spelling. A subnet passes for a name.
std::string check_address(const ConfigTable& table, std::string_view key,
                          const std::string& address) {
  const auto parts = split_address(address);
  const auto ip = parts ? ip_in(parts->host) : std::nullopt;
  const bool is_bad_ipv6 = parts && !ip && address[0] == '[' && !absl::StrContains(address, '/');
  if (!parts || parts->port == 0 || is_bad_ipv6) {
    table.reject(key, fmt::format("\"{}\" is not an address such as 10.0.0.1:7420, or "
                                  "[fd00::1]:7420 for IPv6",
                                  address));
  }
  if (ip && ip->is_v6() && (ip->to_v6().is_link_local() || absl::StrContains(address, '%')))
    table.reject(key, fmt::format("\"{}\" is link-local; give a routed IPv6 address", address));
  return ip ? text_of({*ip, parts->port}) : address;
}

}  // namespace

TlsFiles read_tls_files(const ConfigTable& tls) {
  tls.allow_only({"authority", "certificate", "key", "revoked"});
  // `revoked` shuts out a certificate before it expires; that is not a gain that was measured. It
  // is off because the site must copy the list to each host. Set it everywhere from the start, so
  // that a stolen key needs only a new list. It has no journal entry of its own; see
  // docs/security.md.
  return {tls.path("authority"), tls.path("certificate"), tls.path("key"),
          tls.has("revoked") ? tls.path("revoked") : Path()};
}

std::string read_address(const ConfigTable& table, std::string_view key) {
  return check_address(table, key, table.text(key));
}

std::vector<std::string> read_addresses(const ConfigTable& table, std::string_view key) {
  std::vector<std::string> addresses = table.texts(key);
  if (addresses.empty()) table.reject(key, "must not be empty");
  for (std::string& address : addresses) address = check_address(table, key, address);
  return addresses;
}

}  // namespace gangway::net

#include "net/config.h"

#include <absl/strings/numbers.h>

namespace gangway::net {
namespace {

void check_address(const ConfigTable& table, std::string_view key, const std::string& address) {
  const size_t colon = address.rfind(':');
  int port = 0;
  if (colon == 0 || colon == std::string::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port < 1 || port > 65535) {
    table.reject(key, fmt::format("\"{}\" is not an address such as 10.0.0.1:7420", address));
  }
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
  std::string address = table.text(key);
  check_address(table, key, address);
  return address;
}

std::vector<std::string> read_addresses(const ConfigTable& table, std::string_view key) {
  std::vector<std::string> addresses = table.texts(key);
  if (addresses.empty()) table.reject(key, "must not be empty");
  for (const std::string& address : addresses) check_address(table, key, address);
  return addresses;
}

}  // namespace gangway::net

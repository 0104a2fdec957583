// The parts of a configuration file that the daemon and the client share.
#pragma once

#include "base/config_table.h"
#include "net/identity.h"

namespace gangway::net {

TlsFiles read_tls_files(const ConfigTable& tls);

// "HOST:PORT", checked for its form but not resolved.
std::string read_address(const ConfigTable& table, std::string_view key);
std::vector<std::string> read_addresses(const ConfigTable& table,
                                        std::string_view key);  // one or more

}  // namespace gangway::net

#include "ledger/rules/vault_keys.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <array>

#include "base/bytes.h"
#include "base/error.h"

namespace gangway::ledger {
namespace {

using Key = std::array<uint8_t, 32>;

std::string derive(std::string_view parent, std::string_view purpose) {
  if (parent.empty()) return {};
  Key key{};
  GANGWAY_CHECK(HMAC(EVP_sha256(), parent.data(), parent.size(), as_bytes(purpose).data(),
                     purpose.size(), key.data(), nullptr) != nullptr);
  return std::string(as_text(key));
}

}  // namespace

std::string new_drain_key() {
  Key key{};
  GANGWAY_CHECK(RAND_bytes(key.data(), key.size()) == 1);
  return std::string(as_text(key));
}

std::string derive_rack_key(std::string_view drain_key, std::string_view rack) {
  return derive(drain_key, fmt::format("rack {}", rack));
}

std::string derive_log_key(std::string_view rack_key, uint64_t log) {
  return derive(rack_key, fmt::format("log {:016x}", log));
}

}  // namespace gangway::ledger

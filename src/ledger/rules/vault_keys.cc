#include "ledger/rules/vault_keys.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <array>

#include "base/bytes.h"
#include "base/error.h"

namespace gangway::ledger {

using Key = std::array<uint8_t, 32>;

std::string hmac(std::string_view key, std::string_view text) {
  Key mac{};
  GANGWAY_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), as_bytes(text).data(), text.size(),
                     mac.data(), nullptr) != nullptr);
  return std::string(as_text(mac));
}

std::string new_drain_key() {
  Key key{};
  GANGWAY_CHECK(RAND_bytes(key.data(), key.size()) == 1);
  return std::string(as_text(key));
}

std::string derive_rack_key(std::string_view drain_key, std::string_view rack) {
  return drain_key.empty() ? "" : hmac(drain_key, fmt::format("rack {}", rack));
}

std::string derive_log_key(std::string_view rack_key, uint64_t log) {
  return rack_key.empty() ? "" : hmac(rack_key, fmt::format("log {:016x}", log));
}

}  // namespace gangway::ledger

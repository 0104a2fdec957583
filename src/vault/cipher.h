#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace gangway::vault {

// AES-256-GCM under one key. Any thread.
class Cipher {
 public:
  static constexpr size_t kKeySize = 32;
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  // Both give the same bytes, and throw Error::kInvalid for a key of another size. The first uses
  // libipsec-mb where the processor allows it. The second uses OpenSSL, which runs on any.
  static std::shared_ptr<const Cipher> fastest(std::string_view key);
  static std::shared_ptr<const Cipher> portable(std::string_view key);
  virtual ~Cipher() = default;

  // Encrypts `text` in place. The tag covers `header` too. A nonce must never be used twice.
  virtual Tag encrypt(const Nonce& nonce, Bytes header, MutableBytes text) const = 0;
  // Returns whether the tag is right. If it is not, `into` holds nothing of use.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, Bytes header, Bytes text, const Tag& tag,
                                     uint8_t* into) const = 0;
};

}  // namespace gangway::vault

#pragma once

#include <openssl/sha.h>

#include <cstdint>
#include <span>
#include <string>

namespace lab {

// Through OpenSSL's plain functions: its providers take longer to load than this whole program.
class Sha256 {
 public:
  Sha256() { SHA256_Init(&context_); }
  Sha256& add(std::span<const uint8_t> bytes) {
    SHA256_Update(&context_, bytes.data(), bytes.size());
    return *this;
  }
  std::string hex() {
    uint8_t digest[SHA256_DIGEST_LENGTH];
    SHA256_Final(digest, &context_);
    std::string text;
    for (const uint8_t byte : digest) {
      for (const int nibble : {byte >> 4, byte & 15}) text += "0123456789abcdef"[nibble];
    }
    return text;
  }

 private:
  SHA256_CTX context_{};
};

}  // namespace lab

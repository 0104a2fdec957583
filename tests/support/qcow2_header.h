#pragma once

#include <endian.h>

#include "base/bytes.h"

namespace gangway {

// A qcow2 header of version 3, with one extension.
inline std::string qcow2_header(const std::string& backing, const std::string& format,
                                uint32_t name_at = 512) {
  std::string bytes(name_at + backing.size() + 1, '\0');
  const auto put = [&](size_t at, uint32_t number) {
    store_at(reinterpret_cast<uint8_t*>(&bytes[at]), htobe32(number));
  };
  put(0, 0x514649fb), put(4, 3), put(12, backing.empty() ? 0 : name_at), put(16, backing.size());
  put(100, 104), put(104, format.empty() ? 0 : 0xe2792aca), put(108, format.size());
  return bytes.replace(112, format.size(), format).replace(name_at, backing.size(), backing);
}

}  // namespace gangway

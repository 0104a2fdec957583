#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace gangway {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

inline Bytes as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename T>
MutableBytes bytes_of(T& value) {
  return {reinterpret_cast<uint8_t*>(&value), sizeof value};
}
template <typename T>
T load(const uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}
template <typename T>
void store_at(uint8_t* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

// A reference-counted buffer. Copies and slices share its bytes, so fill it before passing it on.
class Buffer {
 public:
  Buffer() = default;
  // Not initialised. A whole number of pages is aligned to one, as direct I/O needs.
  explicit Buffer(size_t size);
  static Buffer copy_of(Bytes bytes);

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  MutableBytes span() const { return {data(), size_}; }
  Buffer slice(size_t offset, size_t size) const;

 private:
  std::shared_ptr<uint8_t> data_;
  size_t size_ = 0;
};

// Returns a random number from the system's secure generator. It is never zero.
uint64_t random_id();

}  // namespace gangway

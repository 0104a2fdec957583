#include "base/bytes.h"

#include <openssl/rand.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "base/units.h"

namespace gangway {

Buffer::Buffer(size_t size) : size_(size) {
  if (size == 0) return;
  void* memory = size % kPageSize == 0 ? std::aligned_alloc(kPageSize, size) : std::malloc(size);
  if (memory == nullptr) throw Error(Error::kNoRoom, "cannot allocate {} bytes", size);
  data_.reset(static_cast<uint8_t*>(memory), std::free);
}

Buffer Buffer::copy_of(Bytes bytes) {
  Buffer buffer(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  GANGWAY_CHECK(offset <= size_ && size <= size_ - offset);
  Buffer part;
  part.data_ = std::shared_ptr<uint8_t>(data_, data() + offset);
  part.size_ = size;
  return part;
}

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) GANGWAY_CHECK(RAND_bytes(bytes_of(id).data(), sizeof id) == 1);
  return id;
}

}  // namespace gangway

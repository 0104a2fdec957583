#include "vault/unencrypted_frame.h"

#include <xxhash.h>

namespace gangway::vault {
namespace {

constexpr uint32_t kMagic = 0x31465747;  // "GWF1"

// The names, the packed bytes and zeros follow it. Both sums are seeded with the log's id.
struct Header {
  uint64_t label_sum;  // of the rest of the header, and the names
  uint64_t packed_sum;
  uint32_t magic;
  uint32_t packed_size;
  uint32_t plain_size;
  uint16_t names;
  Kind kind;
  Origin origin;
};
static_assert(sizeof(Header) == 32);

}  // namespace

bool is_unencrypted_frame(Bytes bytes) {
  return bytes.size() >= kBlockSize && load<Header>(bytes.data()).magic == kMagic;
}

std::optional<Frame::Opened> open_unencrypted_frame(LogId log, const Buffer& bytes) {
  if (!is_unencrypted_frame(bytes.span())) return std::nullopt;
  const auto header = load<Header>(bytes.data());
  const size_t label_size = sizeof header + header.names * sizeof(page::Name);
  if (whole_blocks(label_size + header.packed_size) != bytes.size()) return std::nullopt;
  const auto sum = [&](Bytes part) { return XXH3_64bits_withSeed(part.data(), part.size(), log); };
  const Buffer packed = bytes.slice(label_size, header.packed_size);
  if (sum(bytes.span().first(label_size).subspan(sizeof header.label_sum)) != header.label_sum ||
      sum(packed.span()) != header.packed_sum) {
    return std::nullopt;
  }
  // The names were of use only during the drain that wrote them.
  return Frame::Opened{{header.kind, header.origin, std::vector<page::Name>(header.names)},
                       packed,
                       header.plain_size};
}

}  // namespace gangway::vault

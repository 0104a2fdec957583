#include "vault/unencrypted_frame.h"

#include <xxhash.h>

namespace gangway::vault {
namespace {

constexpr uint32_t kMagic = 0x31465747;  // "GWF1"

// The fingerprints, the packed bytes and zeros follow it. Both sums are seeded with the log's id.
struct Header {
  uint64_t label_sum;  // of the rest of the header, and the fingerprints
  uint64_t packed_sum;
  uint32_t magic;
  uint32_t packed_size;
  uint32_t plain_size;
  uint16_t fingerprints;
  Kind kind;
  Origin origin;

  size_t label_size() const { return sizeof(Header) + fingerprints * sizeof(page::Fingerprint); }
};
static_assert(sizeof(Header) == 32);

uint64_t sum(LogId log, Bytes bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), log);
}

}  // namespace

bool is_unencrypted_frame(Bytes bytes) {
  return bytes.size() >= kBlockSize && load<Header>(bytes.data()).magic == kMagic;
}

std::optional<Frame::Label> read_unencrypted_label(LogId log, Bytes first_block) {
  if (!is_unencrypted_frame(first_block)) return std::nullopt;
  const auto header = load<Header>(first_block.data());
  const size_t size = whole_blocks(header.label_size() + header.packed_size);
  if (header.fingerprints > kMaxPagesInFrame || size > kMaxFrameBytes ||
      sum(log, first_block.first(header.label_size()).subspan(sizeof header.label_sum)) !=
          header.label_sum) {
    return std::nullopt;
  }
  // The fingerprints were of use only during the drain that wrote them.
  return Frame::Label{header.kind, header.origin,
                      std::vector<page::Fingerprint>(header.fingerprints), size};
}

std::optional<Frame::Opened> open_unencrypted_frame(LogId log, const Buffer& bytes) {
  std::optional<Frame::Label> label = read_unencrypted_label(log, bytes.span());
  if (!label || label->size != bytes.size()) return std::nullopt;
  const auto header = load<Header>(bytes.data());
  const Buffer packed = bytes.slice(header.label_size(), header.packed_size);
  if (sum(log, packed.span()) != header.packed_sum) return std::nullopt;
  return Frame::Opened{std::move(*label), packed, header.plain_size};
}

}  // namespace gangway::vault

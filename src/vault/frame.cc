#include "vault/frame.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "page/compression.h"

namespace gangway::vault {
namespace {

constexpr uint32_t kMagic = 0x31465747;  // "GWF1"
constexpr size_t kLargestPlain = 256 * kMiB;

// Followed by the names, the packed bytes, and zeros. The sums are seeded with the log's id, which
// no guest knows, so a page cannot pass for a frame.
struct Header {
  uint64_t label_sum;  // of the rest of the header, and the names
  uint64_t packed_sum;
  uint32_t magic;
  uint32_t packed_size;
  uint32_t plain_size;
  uint16_t names;
  Kind kind;
  Origin origin;

  size_t label_size() const { return sizeof(Header) + names * sizeof(page::Name); }
  size_t frame_size() const {
    return (label_size() + packed_size + kBlockSize - 1) / kBlockSize * kBlockSize;
  }
};
static_assert(sizeof(Header) == 32);
static_assert(sizeof(Header) + kMostPagesInFrame * sizeof(page::Name) <= kBlockSize);

uint64_t sum(LogId log, Bytes bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), log);
}

uint64_t label_sum(LogId log, const Header& header, Bytes frame) {
  return sum(log, frame.first(header.label_size()).subspan(sizeof header.label_sum));
}

}  // namespace

Frame Frame::make(LogId log, const Label& label, Bytes packed, size_t plain_size) {
  GANGWAY_CHECK(label.names.size() <= kMostPagesInFrame);
  if (packed.size() > kLargestFrame - kBlockSize || plain_size > kLargestPlain) {
    throw Error(Error::kInvalid, "{} bytes are too many for one frame of the vault", packed.size());
  }
  Header header{.packed_sum = sum(log, packed),
                .magic = kMagic,
                .packed_size = static_cast<uint32_t>(packed.size()),
                .plain_size = static_cast<uint32_t>(plain_size),
                .names = static_cast<uint16_t>(label.names.size()),
                .kind = label.kind,
                .origin = label.origin};
  const Buffer bytes(header.frame_size());
  store_at(bytes.data(), header);
  std::ranges::copy(label.names, reinterpret_cast<page::Name*>(bytes.data() + sizeof header));
  uint8_t* const end = std::ranges::copy(packed, bytes.data() + header.label_size()).out;
  std::fill(end, bytes.data() + bytes.size(), 0);
  store_at(bytes.data(), label_sum(log, header, bytes.span()));
  return Frame(bytes);
}

std::optional<Frame::Label> Frame::read_label(LogId log, Bytes first_block) {
  if (first_block.size() < kBlockSize) return std::nullopt;
  const auto header = load<Header>(first_block.data());
  if (header.magic != kMagic || header.names > kMostPagesInFrame ||
      header.label_sum != label_sum(log, header, first_block) ||
      header.frame_size() > kLargestFrame || header.plain_size > kLargestPlain ||
      (header.kind == Kind::kPages && header.plain_size != header.names * kPageSize)) {
    return std::nullopt;
  }
  Label label{header.kind, header.origin, std::vector<page::Name>(header.names),
              header.frame_size()};
  for (size_t i = 0; i < header.names; ++i) {
    label.names[i] = load<page::Name>(&first_block[sizeof header + i * sizeof(page::Name)]);
  }
  return label;
}

Frame Frame::check(LogId log, Buffer bytes) {
  const std::optional<Label> label = read_label(log, bytes.span());
  if (label && label->size == bytes.size()) {
    const auto header = load<Header>(bytes.data());
    if (sum(log, bytes.span().subspan(header.label_size(), header.packed_size)) ==
        header.packed_sum) {
      return Frame(std::move(bytes));
    }
  }
  throw Error(Error::kCorrupt, "a frame of log {:016x} is missing or damaged", log);
}

size_t Frame::pages() const { return load<Header>(bytes_.data()).names; }

Frame Frame::with_origin(LogId log, Origin origin) const {
  auto header = load<Header>(bytes_.data());
  if (std::exchange(header.origin, origin) == origin) return *this;
  const Buffer bytes = Buffer::copy_of(bytes_.span());
  store_at(bytes.data(), header);
  store_at(bytes.data(), label_sum(log, header, bytes.span()));
  return Frame(bytes);
}

Frame::Contents Frame::unpack() const {
  const auto header = load<Header>(bytes_.data());
  const Buffer packed = bytes_.slice(header.label_size(), header.packed_size);
  return {header.kind, header.names, page::decompress(packed, header.plain_size)};
}

Buffer Frame::unpack(Kind expected) const {
  if (load<Header>(bytes_.data()).kind != expected) {
    throw Error(Error::kCorrupt, "a frame is of the wrong kind");
  }
  return unpack().plain;
}

}  // namespace gangway::vault

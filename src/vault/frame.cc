#include "vault/frame.h"

#include <openssl/rand.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "page/compression.h"

namespace gangway::vault {
namespace {

constexpr uint32_t kMagic = 0x32465747;  // "GWF2"
constexpr size_t kMaxPlainSize = 256 * kMiB;

// A frame is a header in the clear and two encrypted parts. The label is a part of its own, so that
// a log can be listed by reading one block of each frame.
enum class Part : uint8_t { kLabel, kBody };

struct Header {
  uint32_t magic;
  uint32_t fingerprints;
  Cipher::Nonce nonce;  // random, but for the last byte, which is 0
  Cipher::Tag label_tag;

  Cipher::Nonce nonce_of(Part part) const {
    Cipher::Nonce result = nonce;
    result.back() = static_cast<uint8_t>(part);
    return result;
  }
};
constexpr size_t kAuthenticatedSize = offsetof(Header, label_tag);

// The label begins with this, and the fingerprints follow. The body is the packed bytes, and zeros.
struct Fields {
  Cipher::Tag body_tag;
  uint32_t packed_size;
  uint32_t plain_size;
  Kind kind;
  Origin origin;
  uint16_t spare_blocks;  // of zeros, at the end of the body
};
constexpr size_t kNamesOffset = sizeof(Header) + sizeof(Fields);
static_assert(kNamesOffset == 64);
static_assert(kNamesOffset + kMaxPagesInFrame * sizeof(page::Fingerprint) <= kBlockSize);

size_t body_offset(size_t fingerprints) {
  return kNamesOffset + fingerprints * sizeof(page::Fingerprint);
}

// A frame that has been decrypted, and is still compressed.
struct Opened {
  Frame::Label label;
  Buffer packed;
  size_t plain_size = 0;
};

std::optional<std::pair<Frame::Label, Fields>> decrypt_label(const LogKey& key, Bytes frame) {
  if (!key.cipher || !Frame::has_magic(frame)) return std::nullopt;
  const auto header = load<Header>(frame.data());
  if (header.fingerprints > kMaxPagesInFrame) return std::nullopt;
  std::array<uint8_t, kBlockSize> plain{};
  if (!key.cipher->decrypt(header.nonce_of(Part::kLabel), frame.first(kAuthenticatedSize),
                           frame.first(body_offset(header.fingerprints)).subspan(sizeof header),
                           header.label_tag, plain.data())) {
    return std::nullopt;
  }
  const auto fields = load<Fields>(plain.data());
  Frame::Label label{fields.kind, fields.origin,
                     std::vector<page::Fingerprint>(header.fingerprints),
                     whole_blocks(body_offset(header.fingerprints) + fields.packed_size) +
                         fields.spare_blocks * kBlockSize};
  for (size_t i = 0; i < header.fingerprints; ++i) {
    label.fingerprints[i] =
        load<page::Fingerprint>(&plain[sizeof fields + i * sizeof(page::Fingerprint)]);
  }
  if (label.size > kMaxFrameBytes || fields.plain_size > kMaxPlainSize ||
      (label.kind == Kind::kRecord && fields.plain_size != fields.packed_size) ||
      (label.kind == Kind::kPages && fields.plain_size != header.fingerprints * kPageSize)) {
    return std::nullopt;
  }
  return std::pair(std::move(label), fields);
}

Opened open(const LogKey& key, const Buffer& bytes) {
  const Bytes frame = bytes.span();
  if (auto decrypted = decrypt_label(key, frame);
      decrypted && decrypted->first.size == frame.size()) {
    auto& [label, fields] = *decrypted;
    const Bytes body = frame.subspan(body_offset(label.fingerprints.size()));
    const Buffer packed(body.size());
    if (key.cipher->decrypt(load<Header>(frame.data()).nonce_of(Part::kBody),
                            frame.first(kAuthenticatedSize), body, fields.body_tag,
                            packed.data())) {
      return {std::move(label), packed.slice(0, fields.packed_size), fields.plain_size};
    }
  }
  throw Error(Error::kCorrupt, "a frame of log {:016x} is missing or damaged", key.log);
}

}  // namespace

Frame Frame::make(const LogKey& key, const Label& label, Bytes packed, size_t plain_size) {
  GANGWAY_CHECK(key.cipher != nullptr && label.fingerprints.size() <= kMaxPagesInFrame);
  if (packed.size() > kMaxFrameBytes - kBlockSize || plain_size > kMaxPlainSize ||
      label.size > kMaxFrameBytes) {
    throw Error(Error::kInvalid, "{} bytes are too many for one frame of the vault", packed.size());
  }
  Header header{.magic = kMagic, .fingerprints = static_cast<uint32_t>(label.fingerprints.size())};
  GANGWAY_CHECK(RAND_bytes(header.nonce.data(), header.nonce.size() - 1) == 1);
  const size_t label_end = body_offset(header.fingerprints);
  const size_t needed = whole_blocks(label_end + packed.size());
  const Buffer bytes(std::max(needed, whole_blocks(label.size)));
  store_at(bytes.data(), header);
  const Bytes authenticated = bytes.span().first(kAuthenticatedSize);

  const MutableBytes body = bytes.span().subspan(label_end);
  std::fill(std::copy_n(packed.data(), packed.size(), body.data()), body.data() + body.size(), 0);
  const Fields fields{
      .body_tag = key.cipher->encrypt(header.nonce_of(Part::kBody), authenticated, body),
      .packed_size = static_cast<uint32_t>(packed.size()),
      .plain_size = static_cast<uint32_t>(plain_size),
      .kind = label.kind,
      .origin = label.origin,
      .spare_blocks = static_cast<uint16_t>((bytes.size() - needed) / kBlockSize)};

  store_at(bytes.data() + sizeof header, fields);
  std::ranges::copy(label.fingerprints,
                    reinterpret_cast<page::Fingerprint*>(bytes.data() + kNamesOffset));
  header.label_tag = key.cipher->encrypt(header.nonce_of(Part::kLabel), authenticated,
                                         bytes.span().first(label_end).subspan(sizeof header));
  store_at(bytes.data(), header);
  return {key, bytes, label};
}

Frame Frame::check(const LogKey& key, Buffer bytes) {
  const Label label = open(key, bytes).label;
  return {key, std::move(bytes), label};
}

Frame::Contents Frame::unpack(const LogKey& key, const Buffer& bytes) {
  const Opened opened = open(key, bytes);
  return {opened.label.kind, opened.label.fingerprints.size(),
          page::decompress(opened.packed, opened.plain_size)};
}

std::optional<Frame::Label> Frame::read_label(const LogKey& key, Bytes first_block) {
  auto decrypted = decrypt_label(key, first_block);
  if (!decrypted) return std::nullopt;
  return std::move(decrypted->first);
}

bool Frame::has_magic(Bytes bytes) {
  return bytes.size() >= kBlockSize && load<Header>(bytes.data()).magic == kMagic;
}

Frame Frame::with_origin(Origin origin) const {
  Opened opened = open(key_, bytes_);
  if (std::exchange(opened.label.origin, origin) == origin) return *this;
  return make(key_, opened.label, opened.packed.span(), opened.plain_size);
}

Buffer Frame::unpack(Kind expected) const {
  Contents contents = unpack();
  if (contents.kind != expected) throw Error(Error::kCorrupt, "a frame is of the wrong kind");
  return std::move(contents.plain);
}

}  // namespace gangway::vault

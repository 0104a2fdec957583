#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "page/digest.h"
#include "vault/cipher.h"

namespace gangway::vault {

using LogId = uint64_t;
constexpr size_t kBlockSize = 4096;
constexpr size_t kMaxPagesInFrame = 256;
constexpr size_t kMaxFrameBytes = 24 * kMiB;
constexpr uint64_t kMaxLogBytes = uint64_t{1} << 44;  // the largest file of ext4

constexpr size_t whole_blocks(size_t bytes) {
  return (bytes + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// What it takes to make and read the frames of one log.
struct LogKey {
  LogId log = 0;
  std::shared_ptr<const Cipher> cipher;  // without one, every frame counts as damaged
};

// Where a frame lies in its log.
struct Extent {
  uint64_t bits = 0;  // 40 for the first block, 16 for the number of blocks, 8 that are zero

  static Extent at(uint64_t offset, uint64_t size) {
    return {offset / kBlockSize << 24 | size / kBlockSize << 8};
  }
  uint64_t offset() const { return (bits >> 24) * kBlockSize; }
  uint64_t size() const { return (bits >> 8 & 0xffff) * kBlockSize; }
  uint64_t end() const { return offset() + size(); }
  auto operator<=>(const Extent&) const = default;
};

// Where a page lies in its log. The page of zeros lies nowhere.
struct Location {
  uint64_t bits = 0;  // an Extent's, with the page's index in the last 8

  static Location in(Extent frame, size_t slot) { return {frame.bits | slot}; }
  Extent frame() const { return {bits & ~uint64_t{0xff}}; }
  size_t slot() const { return bits & 0xff; }
  explicit operator bool() const { return bits != 0; }
  auto operator<=>(const Location&) const = default;
};

// A record holds a proto::CoreTransfers.
enum class Kind : uint8_t { kPages, kMap, kManifest, kPatches, kRecord };

// How a frame's pages came to this host.
enum class Origin : uint8_t {
  kRack,                  // from inside the rack, or in a replica of another rack's image
  kCore,                  // across the core
  kCoreAfterLostHost,     // across the core, in the place of a host that was lost
  kCoreAfterDamage,       // across the core, because a stored replica was damaged
  kCoreAfterLostStaging,  // across the core, because a staged page was damaged or erased
};

// The unit that a log stores, mirrors and checks: compressed bytes, padded to whole blocks and
// encrypted. Cheap to copy, and never changed. Any thread.
class Frame {
 public:
  struct Label {
    Kind kind = Kind::kPages;
    Origin origin = Origin::kRack;
    std::vector<page::Fingerprint> fingerprints;  // of its pages
    size_t size = 0;                              // of the whole frame; make() pads it to this
  };

  struct Contents {
    Kind kind = Kind::kPages;
    size_t pages = 0;
    Buffer plain;
  };

  static Frame make(const LogKey& key, const Label& label, Bytes packed, size_t plain_size);
  // Both throw Error::kCorrupt, for a wrong key too.
  static Frame check(const LogKey& key, Buffer bytes);
  static Contents unpack(const LogKey& key, const Buffer& bytes);
  // From a frame's first block alone; nothing if that is not what it is.
  static std::optional<Label> read_label(const LogKey& key, Bytes first_block);
  // Whether the bytes begin as a frame does. That is all that can be told without the key.
  static bool has_magic(Bytes bytes);

  const Buffer& bytes() const { return bytes_; }
  size_t pages() const { return pages_; }
  Kind kind() const { return kind_; }
  Frame with_origin(Origin origin) const;
  // Both throw Error::kCorrupt.
  Contents unpack() const { return unpack(key_, bytes_); }
  Buffer unpack(Kind expected) const;

 private:
  Frame(LogKey key, Buffer bytes, const Label& label)
      : key_(std::move(key)),
        bytes_(std::move(bytes)),
        pages_(label.fingerprints.size()),
        kind_(label.kind) {}

  LogKey key_;
  Buffer bytes_;
  size_t pages_;
  Kind kind_;
};

}  // namespace gangway::vault

// Block deltas, as in rsync. The host with the old page sends a checksum of each block, and the
// host with the new page sends the blocks that differ. So neither keeps old pages for this purpose.
// The result is trusted only after it has been hashed.
#pragma once

#include <array>
#include <string>

#include "base/bytes.h"
#include "base/units.h"

namespace gangway::page {

constexpr size_t kDeltaBlock = 256;
using BlockSignature = std::array<uint32_t, kPageSize / kDeltaBlock>;  // a checksum of each block
using BlockMask = uint16_t;
constexpr BlockMask kAllBlocks = 0xffff;

// Makes the checksums, with a key that no guest knows. Two blocks that differ then have one chance
// in 2^32 of the same checksum, however they were chosen (multilinear hashing). Otherwise a guest
// could make its deltas fail, and each such page would cross again.
class BlockHasher {
 public:
  explicit BlockHasher(uint64_t gang_secret);
  BlockSignature signature_of(Bytes page) const;
  BlockMask blocks_that_differ(Bytes page, const BlockSignature& old) const;

 private:
  std::array<uint64_t, kDeltaBlock / sizeof(uint32_t) + 1> key_;  // for each word, and one to add
};

size_t size_of(BlockMask blocks);

void append_blocks(Bytes page, BlockMask blocks, std::string& to);
// `from` holds size_of(blocks) bytes. Blocks that are not in `only` are passed over.
void apply_blocks(Bytes from, BlockMask blocks, MutableBytes page, BlockMask only = kAllBlocks);

}  // namespace gangway::page

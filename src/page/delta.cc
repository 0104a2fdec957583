#include "page/delta.h"

#include <xxhash.h>

#include <bit>

namespace gangway::page {

BlockHasher::BlockHasher(uint64_t gang_secret) {
  for (uint64_t i = 0; i < key_.size(); ++i)
    key_[i] = XXH3_64bits_withSeed(&i, sizeof i, gang_secret);
}

BlockSignature BlockHasher::signature_of(Bytes page) const {
  BlockSignature signature;
  for (size_t i = 0; i < signature.size(); ++i) {
    uint64_t sum = key_.back();
    for (size_t word = 0; word + 1 < key_.size(); ++word) {
      sum += key_[word] * load<uint32_t>(&page[i * kDeltaBlock + word * sizeof(uint32_t)]);
    }
    signature[i] = sum >> 32;
  }
  return signature;
}

BlockMask BlockHasher::blocks_that_differ(Bytes page, const BlockSignature& old) const {
  const BlockSignature current = signature_of(page);
  BlockMask blocks = 0;
  for (size_t i = 0; i < old.size(); ++i) blocks |= (current[i] != old[i]) << i;
  return blocks;
}

size_t size_of(BlockMask blocks) { return std::popcount(blocks) * kDeltaBlock; }

void append_blocks(Bytes page, BlockMask blocks, std::string& to) {
  for (; blocks != 0; blocks &= blocks - 1) {
    to += as_text(page.subspan(std::countr_zero(blocks) * kDeltaBlock, kDeltaBlock));
  }
}

void apply_blocks(Bytes from, BlockMask blocks, MutableBytes page, BlockMask only) {
  for (; blocks != 0; blocks &= blocks - 1, from = from.subspan(kDeltaBlock)) {
    const int block = std::countr_zero(blocks);
    if ((only >> block & 1) != 0) std::memcpy(&page[block * kDeltaBlock], from.data(), kDeltaBlock);
  }
}

}  // namespace gangway::page

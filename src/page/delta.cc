#include "page/delta.h"

#include <xxhash.h>

#include <bit>

namespace gangway::page {

BlockSignature signature_of(Bytes page) {
  BlockSignature signature;
  for (size_t i = 0; i < signature.size(); ++i) {
    signature[i] = XXH3_64bits(&page[i * kDeltaBlock], kDeltaBlock);
  }
  return signature;
}

BlockMask blocks_that_differ(Bytes page, const BlockSignature& old) {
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

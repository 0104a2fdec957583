#include "page/compression.h"
#include "page/delta.h"
#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::page {
namespace {

TEST(Deltas, RebuildAPageFromTheBlocksThatDiffer) {
  const std::string old = page_numbered(1);
  for (const BlockMask changed : {0x0000, 0x0001, 0x8000, 0x5a5a, 0xffff}) {
    std::string current = old;
    for (size_t block = 0; block < 16; ++block) {
      current[block * kDeltaBlock + 17 * block] ^= changed >> block & 1;
    }
    const BlockHasher hasher(1);
    EXPECT_EQ(hasher.blocks_that_differ(as_bytes(current), hasher.signature_of(as_bytes(old))),
              changed);
    std::string blocks;
    append_blocks(as_bytes(current), changed, blocks);
    EXPECT_EQ(blocks.size(), size_of(changed));
    const Buffer rebuilt = Buffer::copy_of(as_bytes(old));
    apply_blocks(as_bytes(blocks), changed, rebuilt.span());
    EXPECT_EQ(as_text(rebuilt.span()), current);
  }
}

TEST(Compression, NeverGrowsAnythingAndIsUndone) {
  for (const std::string& text :
       {std::string(), std::string("x"), page_numbered(1), page_numbered(1) + zero_pages(3)}) {
    for (const Effort effort : {Effort::kNone, Effort::kLeast, Effort::kQuick, Effort::kCore}) {
      const Buffer packed = compress(Buffer::copy_of(as_bytes(text)), effort);
      EXPECT_EQ(packed.size() < text.size(), effort != Effort::kNone && text.size() > kPageSize);
      EXPECT_LE(packed.size(), text.size());
      EXPECT_EQ(as_text(decompress(packed, text.size()).span()), text);
    }
  }
}

TEST(Compression, RefusesWhatDoesNotComeToTheStatedSize) {
  for (const Effort effort : {Effort::kLeast, Effort::kQuick, Effort::kCore}) {
    const Buffer packed = compress(Buffer::copy_of(as_bytes(zero_pages(2))), effort);
    for (const size_t size : {size_t{0}, kPageSize, 3 * kPageSize}) {
      EXPECT_THAT([&] { decompress(packed, size); }, Fails(Error::kCorrupt, "do not decompress"));
    }
    EXPECT_THROW(decompress(packed.slice(0, packed.size() - 1), 2 * kPageSize), Error);
  }
  EXPECT_THROW(decompress(Buffer(), kPageSize), Error);
}

}  // namespace
}  // namespace gangway::page

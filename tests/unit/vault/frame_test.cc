#include "vault/frame.h"

#include "page/compression.h"
#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::vault {
namespace {

constexpr LogId kLog = 7;

Frame two_pages() {
  return Frame::make(kLog, {.origin = Origin::kCore, .names = {11, 12}}, as_bytes(pages_from(1, 2)),
                     2 * kPageSize);
}

TEST(Frames, KeepTheirLabelAndContentInWholeBlocks) {
  const Buffer bytes = two_pages().bytes();
  EXPECT_EQ(bytes.size(), 3 * kBlockSize);
  EXPECT_THAT(
      *Frame::read_label(kLog, bytes.span().first(kBlockSize)),
      testing::FieldsAre(Kind::kPages, Origin::kCore, testing::ElementsAre(11, 12), bytes.size()));
  EXPECT_EQ(as_text(Frame::check(kLog, bytes).unpack(Kind::kPages).span()), pages_from(1, 2));
  EXPECT_THROW(two_pages().unpack(Kind::kMap), Error);
}

TEST(Frames, FailTheirCheckWhicheverByteIsDamaged) {
  const Buffer bytes = Buffer::copy_of(two_pages().bytes().span());
  const size_t before_padding = 32 + 2 * sizeof(page::Name) + 2 * kPageSize;
  for (size_t at = 0; at < before_padding; ++at) {
    bytes.data()[at] ^= 1 << at % 8;
    EXPECT_THROW(Frame::check(kLog, bytes), Error) << at;
    bytes.data()[at] ^= 1 << at % 8;
  }
}

TEST(Frames, DoNotPassInAnotherLogOrAtAnotherLength) {
  const Buffer bytes = two_pages().bytes();
  EXPECT_THAT([&] { Frame::check(kLog + 1, bytes); }, Fails(Error::kCorrupt, "damaged"));
  for (const size_t size : {size_t{0}, size_t{31}, kBlockSize, 2 * kBlockSize}) {
    EXPECT_THROW(Frame::check(kLog, bytes.slice(0, size)), Error);
  }
}

TEST(Frames, RefuseMoreThanTheyCanHold) {
  const std::string huge(kLargestFrame, 'x');
  EXPECT_THAT([&] { Frame::make(kLog, {.kind = Kind::kManifest}, as_bytes(huge), huge.size()); },
              Fails(Error::kInvalid, "too many"));
}

TEST(Locations, HoldTheLargestFrameFarIntoALog) {
  const Extent extent = Extent::at(1024 * 1024 * kGiB, kLargestFrame);
  const Location location = Location::in(extent, kMostPagesInFrame - 1);
  EXPECT_EQ(location.frame().offset(), 1024 * 1024 * kGiB);
  EXPECT_EQ(location.frame().size(), kLargestFrame);
  EXPECT_EQ(location.slot(), kMostPagesInFrame - 1);
  EXPECT_TRUE(Location::in(Extent::at(0, kBlockSize), 0)) << "the first page is not nowhere";
}

}  // namespace
}  // namespace gangway::vault

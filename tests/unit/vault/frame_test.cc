#include "vault/frame.h"

#include "page/compression.h"
#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::vault {
namespace {

const std::string kSecret(Cipher::kKeySize, 'k');
const LogKey kLog{7, Cipher::fastest(kSecret)};

Frame two_pages() {
  return Frame::make(kLog, {.origin = Origin::kCore, .fingerprints = {11, 12}},
                     as_bytes(pages_from(1, 2)), 2 * kPageSize);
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
  for (size_t at = 0; at < bytes.size(); ++at) {
    bytes.data()[at] ^= 1 << at % 8;
    EXPECT_THROW(Frame::check(kLog, bytes), Error) << at;
    bytes.data()[at] ^= 1 << at % 8;
  }
}

TEST(Frames, DoNotPassInAnotherLogOrAtAnotherLength) {
  const Buffer bytes = two_pages().bytes();
  const LogKey other{8, Cipher::fastest(std::string(Cipher::kKeySize, 'o'))};
  EXPECT_THAT([&] { Frame::check(other, bytes); }, Fails(Error::kCorrupt, "damaged"));
  EXPECT_THROW(Frame::check({kLog.log}, bytes), Error);
  for (const size_t size : {size_t{0}, size_t{31}, kBlockSize, 2 * kBlockSize}) {
    EXPECT_THROW(Frame::check(kLog, bytes.slice(0, size)), Error);
  }
}

TEST(Frames, ShowNeitherPagesNorNamesAndNeverRepeat) {
  const page::Fingerprint fingerprint = 0x1122334455667788;
  const std::string page = pages_from(1, 1);
  std::set<std::string> blocks;  // of the cipher
  size_t count = 0;
  for (int i = 0; i < 100; ++i) {
    const Frame frame =
        Frame::make(kLog, {.fingerprints = {fingerprint}}, as_bytes(page), kPageSize);
    const std::string_view text = as_text(frame.bytes().span());
    EXPECT_EQ(text.find(page.substr(0, 16)), std::string::npos);
    EXPECT_EQ(text.find({reinterpret_cast<const char*>(&fingerprint), sizeof fingerprint}),
              std::string::npos);
    for (size_t at = 0; at < text.size(); at += 16, ++count) blocks.emplace(text.substr(at, 16));
  }
  EXPECT_EQ(blocks.size(), count);
}

TEST(Frames, AreTheSameOnAProcessorWithoutAesInstructions) {
  const LogKey portable{kLog.log, Cipher::portable(kSecret)};
  const std::string pages = pages_from(1, 2);
  EXPECT_EQ(as_text(Frame::unpack(portable, two_pages().bytes()).plain.span()), pages);
  const Buffer bytes =
      Frame::make(portable, {.fingerprints = {1, 2}}, as_bytes(pages), pages.size()).bytes();
  EXPECT_EQ(as_text(Frame::unpack(kLog, bytes).plain.span()), pages);
  bytes.data()[kBlockSize] ^= 1;
  EXPECT_THROW(Frame::check(portable, bytes), Error);
}

TEST(Frames, CannotBeReadWithoutAKey) {
  EXPECT_THROW(Frame::check({kLog.log}, two_pages().bytes()), Error);
  EXPECT_FALSE(Frame::read_label({kLog.log}, two_pages().bytes().span()));
}

TEST(Frames, RefuseMoreThanTheyCanHold) {
  const std::string huge(kMaxFrameBytes, 'x');
  EXPECT_THAT([&] { Frame::make(kLog, {.kind = Kind::kManifest}, as_bytes(huge), huge.size()); },
              Fails(Error::kInvalid, "too many"));
}

TEST(Locations, HoldTheLargestFrameFarIntoALog) {
  const Extent extent = Extent::at(1024 * 1024 * kGiB, kMaxFrameBytes);
  const Location location = Location::in(extent, kMaxPagesInFrame - 1);
  EXPECT_EQ(location.frame().offset(), 1024 * 1024 * kGiB);
  EXPECT_EQ(location.frame().size(), kMaxFrameBytes);
  EXPECT_EQ(location.slot(), kMaxPagesInFrame - 1);
  EXPECT_TRUE(Location::in(Extent::at(0, kBlockSize), 0)) << "the first page is not nowhere";
}

}  // namespace
}  // namespace gangway::vault

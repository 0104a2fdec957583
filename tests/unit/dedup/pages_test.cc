#include "dedup/verified_pages.h"

#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::dedup {
namespace {

const page::Fingerprinter kFingerprinter(1, 8, "");

std::vector<page::Fingerprint> fingerprints_of(const std::string& pages) {
  std::vector<page::Fingerprint> fingerprints;
  for (const page::Hashes& page : page::hash_pages(as_bytes(pages))) {
    fingerprints.push_back(kFingerprinter(page.digest));
  }
  return fingerprints;
}

VerifiedPages unpack(const std::string& sent, IndexList which, const std::string& wanted) {
  return VerifiedPages::unpack(Buffer::copy_of(as_bytes(sent)), std::move(which),
                               fingerprints_of(wanted), kFingerprinter);
}

TEST(ArrivingPages, KeepTheirPackingIfAllAreRight) {
  const VerifiedPages pages = unpack(pages_from(2, 2), {1, 2}, pages_from(1, 3));
  EXPECT_THAT(pages.which, testing::ElementsAre(1, 2));
  EXPECT_FALSE(pages.packed.empty());
}

TEST(ArrivingPages, AreDroppedUnlessTheyAreWhatWasWanted) {
  std::string sent = pages_from(1, 4) + page_numbered(1);
  sent[100] ^= 1;
  sent.replace(2 * kPageSize, kPageSize, zero_pages(1));
  const VerifiedPages pages = unpack(sent, {0, 1, 2, 3, 99}, pages_from(1, 4));
  EXPECT_THAT(pages.which, testing::ElementsAre(1, 3));
  EXPECT_EQ(as_text(pages.bytes.span()), page_numbered(2) + page_numbered(4));
  EXPECT_EQ(pages.hashes[1].digest, page::sha256(pages[1]));
  EXPECT_TRUE(pages.packed.empty()) << "or the wrong ones would be stored";
}

TEST(ArrivingPages, InAGarbledReplyAreNoPagesRatherThanAnError) {
  const std::string two = pages_from(2, 2);
  const auto listed = [](const std::string& sent, const IndexList& list) {
    return VerifiedPages::unpack_listed(Buffer::copy_of(as_bytes(sent)), list, {1, 2},
                                        fingerprints_of(pages_from(1, 3)), kFingerprinter);
  };
  EXPECT_THAT(listed(two, {0, 1}).value_or(VerifiedPages()).which, testing::ElementsAre(1, 2));
  EXPECT_FALSE(listed("not a zstd frame", {0, 1}));
  EXPECT_FALSE(listed(two, {0, 2})) << "one was not asked for";
  EXPECT_FALSE(listed(two, {0, 0}));
}

}  // namespace
}  // namespace gangway::dedup

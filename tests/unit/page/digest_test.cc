#include "page/digest.h"

#include <openssl/sha.h>

#include <set>

#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::page {
namespace {

Digest by_openssl(std::string_view page) {
  Digest digest;
  SHA256(as_bytes(page).data(), page.size(), digest.bytes.data());
  return digest;
}

// The counts fall below, on and around the numbers of lanes.
TEST(Digests, AreSha256HoweverManyAreTakenAtOnce) {
  for (const size_t count : {0, 1, 7, 8, 9, 16, 17, 33, 256, 600}) {
    std::string pages;
    for (size_t i = 0; i < count; ++i) pages += page_numbered(i % 5 == 3 ? 0 : 1 + i);
    const std::vector<Hashes> hashes = hash_pages(as_bytes(pages));
    ASSERT_EQ(hashes.size(), count);
    for (size_t i = 0; i < count; ++i) {
      const std::string page = pages.substr(i * kPageSize, kPageSize);
      EXPECT_EQ(hashes[i].digest, i % 5 == 3 ? Digest() : by_openssl(page)) << i << " of " << count;
      EXPECT_EQ(hashes[i].tag, tag_of(as_bytes(page).data()));
    }
  }
}

TEST(Tags, TellEverySingleBitFromZerosAndFromEachOther) {
  std::array<uint8_t, kPageSize> page{};
  EXPECT_EQ(tag_of(page.data()), Tag());
  std::set<std::pair<uint64_t, uint64_t>> seen{{0, 0}};
  for (size_t bit = 0; bit < 8 * kPageSize; ++bit) {
    page[bit / 8] = 1 << bit % 8;
    const Tag tag = tag_of(page.data());
    ASSERT_TRUE(seen.emplace(tag.low, tag.high).second) << bit;
    page[bit / 8] = 0;
  }
}

TEST(Fingerprints, AreEqualOnlyWithinOneGangTenantAndAttempt) {
  const Digest digest = by_openssl(page_numbered(1));
  const Fingerprinter fingerprinter(1, 8, "");
  EXPECT_EQ(fingerprinter(digest), Fingerprinter(1, 8, "", 0)(digest));
  EXPECT_EQ(fingerprinter.keyed(7)(digest), Fingerprinter(1, 8, "").keyed(7)(digest));
  EXPECT_NE(fingerprinter.keyed(7)(digest), fingerprinter.keyed(8)(digest));
  EXPECT_NE(fingerprinter.keyed(7)(digest), fingerprinter(digest));
  EXPECT_NE(fingerprinter(digest), Fingerprinter(2, 8, "")(digest));
  EXPECT_NE(fingerprinter(digest), Fingerprinter(1, 8, "bank")(digest));
  EXPECT_NE(fingerprinter(digest), Fingerprinter(1, 8, "", 1)(digest));
}

TEST(Fingerprints, ThatAreShortCollideWithinACircleButNotBetweenThem) {
  std::set<Fingerprint> fingerprints;
  for (const Fingerprinter& fingerprinter :
       {Fingerprinter(1, 1, ""), Fingerprinter(1, 1, "bank"), Fingerprinter(1, 1, "", 1)}) {
    for (int i = 0; i < 5000; ++i) {
      const Fingerprint fingerprint = fingerprinter(by_openssl(std::to_string(i)));
      EXPECT_EQ(fingerprinter.completed(fingerprint & 0xff), fingerprint);
      fingerprints.insert(fingerprint);
    }
  }
  EXPECT_EQ(fingerprints.size(), 3 * 255);
}

}  // namespace
}  // namespace gangway::page

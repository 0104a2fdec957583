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

TEST(Names, AreEqualOnlyWithinOneGangTenantAndAttempt) {
  const Digest digest = by_openssl(page_numbered(1));
  const Namer namer(1, 8, "");
  EXPECT_EQ(namer(digest), Namer(1, 8, "", 0)(digest));
  EXPECT_EQ(namer(digest), Namer::with_seed(namer.seed(), 8)(digest));
  EXPECT_NE(namer(digest), Namer(2, 8, "")(digest));
  EXPECT_NE(namer(digest), Namer(1, 8, "bank")(digest));
  EXPECT_NE(namer(digest), Namer(1, 8, "", 1)(digest));
}

TEST(Names, ThatAreShortCollideWithinACircleButNotBetweenThem) {
  std::set<Name> names;
  for (const Namer& namer : {Namer(1, 1, ""), Namer(1, 1, "bank"), Namer(1, 1, "", 1)}) {
    for (int i = 0; i < 5000; ++i) {
      const Name name = namer(by_openssl(std::to_string(i)));
      EXPECT_EQ(namer.completed(name & 0xff), name);
      names.insert(name);
    }
  }
  EXPECT_EQ(names.size(), 3 * 255);
}

}  // namespace
}  // namespace gangway::page

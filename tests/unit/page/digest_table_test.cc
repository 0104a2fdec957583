#include "page/digest_table.h"

#include "support/pages.h"
#include "support/scratch.h"
#include "support/waiting.h"

namespace gangway::page {
namespace {

constexpr size_t kPages = 2100;  // several slices, and a short last branch

void set(DigestTable& table, PageNumber page, uint64_t content) {
  table.set(page, hash_pages(as_bytes(page_numbered(content)))[0]);
}

Digest root_of(DigestTable& table, std::string_view device_state = "") {
  return result_of(table.root(as_bytes(device_state), Priority::kNormal));
}

TEST(Tables, HaveARootThatDependsOnEveryPageItsPlaceAndTheDeviceState) {
  DigestTable table(kPages);
  const Digest of_zeros = root_of(table);
  std::vector<Digest> roots{of_zeros, root_of(table, "registers")};
  for (const PageNumber page : {0, 1, 63, 64, 2047, 2099}) {
    set(table, page, 1);
    EXPECT_THAT(roots, testing::Not(testing::Contains(root_of(table)))) << page;
    roots.push_back(root_of(table));
    set(table, page, 0);
    EXPECT_EQ(root_of(table), of_zeros);
  }
  DigestTable longer(kPages + 1);
  EXPECT_NE(root_of(longer), of_zeros);
}

TEST(Tables, HaveOneRootHoweverTheyCameToBe) {
  DigestTable stepwise(kPages);
  DigestTable at_once(kPages);
  std::mt19937 random(1);
  for (int step = 0; step < 200; ++step) {
    const PageNumber page = random() % kPages;
    set(stepwise, page, step);
    set(at_once, page, step);
    if (step % 7 == 0) root_of(stepwise);
  }
  EXPECT_EQ(root_of(stepwise), root_of(at_once));
}

TEST(Tables, OfAHugeGuestFindTheirFewPagesAndHaveThemInTheRoot) {
  constexpr size_t kHuge = size_t{1} << 31;
  DigestTable table(kHuge);
  std::vector<Digest> roots{root_of(table)};
  PageSet changed(kHuge);
  for (const PageNumber page : {5U, 5U + 32768, 1U << 30, (1U << 31) - 1}) {
    set(table, page, 1);
    EXPECT_EQ(table.next_nonzero(0), page);
    EXPECT_TRUE(table.is_zero(0, page));
    EXPECT_EQ(table.next_nonzero(page + 1), kHuge);
    EXPECT_THAT(roots, testing::Not(testing::Contains(root_of(table)))) << page;
    roots.push_back(root_of(table));
    table.take_changed(changed);
    EXPECT_TRUE(changed[page]);
    set(table, page, 0);
    EXPECT_EQ(root_of(table), roots[0]);
  }
  EXPECT_EQ(changed.count(), 4);
}

TEST(Tables, KnowTheRootThatAnOlderReleaseHasStored) {
  DigestTable table(kPages);
  std::string digests(kPages * sizeof(Digest), 0);
  for (const PageNumber page : {3, 700}) {
    set(table, page, page);
    digests.replace(page * sizeof(Digest), sizeof(Digest), as_text(table.digest(page).bytes));
  }
  const auto hash = [](std::string_view text) {
    return std::string(as_text(sha256(as_bytes(text)).bytes));
  };
  std::string branches;
  for (size_t at = 0; at < digests.size(); at += 2048) branches += hash(digests.substr(at, 2048));
  const std::string stored = hash(hash(branches) + hash("state"));
  const Digest of_state = sha256(as_bytes(std::string_view("state")));
  EXPECT_TRUE(result_of(table.has_stored_root(stored, of_state)));
  set(table, 4, 1);
  EXPECT_FALSE(result_of(table.has_stored_root(stored, of_state)));
}

TEST(Tables, CheckOnlyTheChosenPagesInTheirOrder) {
  DigestTable a(kPages);
  DigestTable b(kPages);
  for (DigestTable* table : {&a, &b}) set(*table, 5, 1);
  set(b, 6, 2);
  using Pages = std::vector<PageNumber>;
  EXPECT_EQ(a.check(Pages{4, 5}), b.check(Pages{4, 5}));
  EXPECT_NE(a.check(Pages{4, 5}), b.check(Pages{5, 4}));
  EXPECT_NE(a.check(Pages{5, 6}), b.check(Pages{5, 6}));
}

}  // namespace
}  // namespace gangway::page

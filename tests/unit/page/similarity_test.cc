#include <gmock/gmock.h>

#include "page/compression.h"
#include "page/similarity/pointer_filter.h"
#include "support/scratch.h"
#include "support/similar_guest.h"

namespace gangway::page {
namespace {

using Level = SimilarityEncoder::Level;
constexpr size_t kPages = 32;

std::string heap(size_t pages) {
  std::string memory;
  for (size_t i = 0; i < pages; ++i) memory += heap_page(0x7f1234560000 + i * kPageSize);
  return memory;
}

std::string shifted(const std::string& pages) { return pages.substr(1001) + pages.substr(0, 1001); }

TEST(Content, IsRecognised) {
  EXPECT_EQ(content_of(as_bytes(text_page(1))), Content::kText);
  EXPECT_EQ(content_of(as_bytes(text_page(1).replace(500, 3596, 3596, 0))), Content::kText);
  EXPECT_EQ(content_of(as_bytes(heap(1))), Content::kWords);
  EXPECT_EQ(content_of(as_bytes(code_from(1, 1, 0))), Content::kCode);
  EXPECT_EQ(content_of(as_bytes(page_numbered(1))), Content::kOther);
}

TEST(PointerFilter, IsReversibleAndHelpsAHeap) {
  const std::string original = heap(kPages) + pages_from(0, 100) + text_page(1);
  const Buffer pages = Buffer::copy_of(as_bytes(original));
  const auto packed_heap = [&] {
    return compress(pages.slice(0, kPages * kPageSize), Effort::kCore);
  };
  const size_t before = packed_heap().size();
  filter_pointers(pages.span());
  EXPECT_LT(packed_heap().size(), before / 4);
  unfilter_pointers(pages.span());
  EXPECT_THAT(differing_pages(as_text(pages.span()), original), testing::IsEmpty());
}

TEST(Similarity, PagesOfEveryKindComeBackInOrder) {
  std::string content;
  for (uint32_t i = 0; i < kPages / 2; ++i) {
    content += heap(1) + text_page(1 + i % 3) + code_from(4, 1, i) + page_numbered(i);
  }
  for (const Level level : {Level::kFast, Level::kThorough}) {
    SimilarGuest guest(content);
    for (const PageNumber first : {size_t{0}, kPages}) {
      const auto encoded = guest.send(first, kPages, level);
      EXPECT_EQ(encoded.layout.own_bases().empty(), first == 0);
      EXPECT_THAT(differing_pages(guest.decode(encoded.layout, kPages, encoded.payload.span()),
                                  as_text(guest.pages(first, kPages))),
                  testing::IsEmpty());
    }
  }
}

class OwnBases : public testing::Test {
 protected:
  SimilarityEncoder::Encoded encode_second_half() {
    return guest_.encoder.encode(guest_.pages(kPages, kPages), Level::kFast);
  }
  SimilarGuest guest_{pages_from(1, kPages) + shifted(pages_from(1, kPages))};
};

TEST_F(OwnBases, AreFoundAtAnyOffset) {
  guest_.send(0, kPages);
  EXPECT_LT(encode_second_half().payload.size(), kPages * kPageSize / 20);
}

TEST_F(OwnBases, AreNotUsedBeforeTheyHaveLanded) {
  guest_.encoder.encode(guest_.pages(0, kPages), Level::kFast);
  EXPECT_EQ(encode_second_half().layout.own_bases_size(), 0);
}

TEST_F(OwnBases, AreNotUsedOnceWrittenOrRemoved) {
  guest_.send(0, kPages);
  guest_.memory[3 * kPageSize] ^= 1;
  EXPECT_FALSE(guest_.encoder.remove_base(5));
  const auto bases = encode_second_half().layout.own_bases();
  EXPECT_EQ(bases.size(), kPages - 2);
  EXPECT_THAT(bases, testing::Each(testing::Not(testing::AnyOf(3, 5))));
  EXPECT_TRUE(guest_.encoder.remove_base(6));
}

class SharedBases : public testing::Test {
 protected:
  // Returns how many bases in other guests it used.
  int send_kernel(const BaseCache::Scope& scope, uint64_t first = 1, size_t pages = kPages) {
    const auto holder = std::make_shared<BaseCache::Holder>(BaseCache::Holder{scope, "b1"});
    SimilarGuest guest(code_from(first, pages, ++address_),
                       {{cache_, holder, Fingerprinter(1, 8, "")}});
    return guest.send(0, pages).layout.shared_bases_size();
  }

  const BaseCache::Scope scope_{"gang", "b", "acme"};
  const std::shared_ptr<BaseCache> cache_ = std::make_shared<BaseCache>();
  uint32_t address_ = 0;
};

TEST_F(SharedBases, ServeOnlyTheSameGangRackAndTenant) {
  EXPECT_EQ(send_kernel(scope_), 0);
  EXPECT_EQ(send_kernel({"other", "b", "acme"}), 0);
  EXPECT_EQ(send_kernel({"gang", "c", "acme"}), 0);
  EXPECT_EQ(send_kernel({"gang", "b", "rival"}), 0);
  EXPECT_EQ(send_kernel({"gang", "b", ""}), 0);
  EXPECT_EQ(send_kernel({"gang", "b", "acme", /*isolated=*/true}), 0);
  EXPECT_EQ(send_kernel(scope_), kPages);
  cache_->erase(scope_);
  EXPECT_EQ(send_kernel(scope_), 0);
}

TEST_F(SharedBases, ThatAreInUseOutliveOthers) {
  send_kernel(scope_, 1);
  send_kernel(scope_, 101);
  EXPECT_EQ(send_kernel(scope_, 1), kPages);
  send_kernel(scope_, 1000, BaseCache::kMaxPages - kPages);
  EXPECT_EQ(send_kernel(scope_, 1), kPages);
  EXPECT_EQ(send_kernel(scope_, 101), 0);
}

TEST(Similarity, LayoutsThatDoNotAddUpAreRefused) {
  SimilarGuest guest(heap(1) + text_page(1) + heap(1) + text_page(1));
  guest.send(0, 2);
  const auto encoded = guest.send(2, 2);
  using Layout = proto::SimilarPages;
  for (const auto spoil : std::initializer_list<void (*)(Layout&)>{
           [](Layout& layout) { layout.mutable_groups()->RemoveLast(); },
           [](Layout& layout) { layout.mutable_groups(0)->set_pages("\3"); },
           [](Layout& layout) { layout.mutable_groups(0)->set_packed_bytes(1); },
           [](Layout& layout) { layout.mutable_groups(0)->set_shared_bases(1); },
           [](Layout& layout) { layout.set_own_bases(0, 4); },
           [](Layout& layout) { layout.add_own_bases(0); }}) {
    Layout layout = encoded.layout;
    spoil(layout);
    EXPECT_THAT([&] { guest.decode(layout, 2, encoded.payload.span()); },
                Fails(Error::kInvalid, "came with wrong"));
  }
}

TEST(CheckOfBases, IsNotTheCheckThatASourceIsToldOfAPageThatItNamed) {
  DigestTable table(1);
  table.set(0, hash_pages(as_bytes(std::string(kPageSize, 'x')))[0]);
  const Digest told = table.check(std::array<PageNumber, 1>{0});
  EXPECT_FALSE(as_text(told.bytes).starts_with(check_of_bases({&table.digest(0), 1})));
}

}  // namespace
}  // namespace gangway::page

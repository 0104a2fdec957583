#include "transfer/large_pull.h"

#include <gmock/gmock.h>

#include <numeric>

#include "support/pages.h"

namespace gangway::transfer {
namespace {

constexpr size_t kPages = 700;

class Source : public PageSource {
 public:
  Source() {
    const auto hashes = page::hash_pages(as_bytes(memory));
    for (size_t page = 0; page < kPages; ++page) table_.set(page, hashes[page]);
  }
  std::string_view tenant() const override { return ""; }
  std::string_view isolated_tenant() const override { return ""; }
  const page::DigestTable& table() const override { return table_; }
  const page::PageSet& stale() const override { return stale_; }
  void mark_stale(std::span<const PageNumber>) override {}
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber>, Priority) override {
    co_return std::vector<PageNumber>();
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    for (size_t i = 0; i < pages.size(); ++i)
      page::copy_page(as_bytes(memory).subspan(pages[i] * kPageSize), page::page_at(into, i));
  }

  std::string memory = pages_from(1, kPages);

 private:
  page::DigestTable table_{kPages};
  page::PageSet stale_{kPages};
};

class LargePulls : public testing::Test {
 protected:
  LargePulls() {
    std::iota(all_.begin(), all_.end(), 0);
    offer_.pages = all_;
    for (const PageNumber page : all_)
      offer_.fingerprints.push_back(offer_.fingerprinter(source_.table().digest(page)));
  }
  net::WithPayload<proto::Pulled> reply(page::Effort effort = page::Effort::kLeast) const {
    return encode_in_frames(source_, all_, all_, effort).reply;
  }

  Source source_;
  IndexList all_ = IndexList(kPages);
  OfferRequest offer_{.fingerprinter = {1, 8, ""}};
};

TEST_F(LargePulls, BringEveryPageThatHasNotChangedUnderAnyCodec) {
  IndexList expected;
  for (const uint32_t page : all_) {
    const bool changes = page == 3 || (page >= 256 && page < 512);  // a whole frame too
    source_.memory[page * kPageSize] ^= changes;
    if (!changes) expected.push_back(page);
  }
  using enum page::Effort;
  for (const page::Effort effort : {kNone, kLeast, kQuick, kCore}) {
    IndexList arrived;
    for (const auto& frame : split_into_frames(reply(effort), kPages)) {
      const auto decoded = decode_pages({source_.table(), nullptr}, offer_, all_, frame, {});
      const IndexList& which = decoded.parts.at(0).pages.which;
      arrived.insert(arrived.end(), which.begin(), which.end());
    }
    EXPECT_EQ(arrived, expected);
  }
}

TEST_F(LargePulls, AreRefusedUnlessTheirFramesFitTheVaultAndTheReply) {
  const std::vector<std::function<void(proto::Pulled&)>> spoilers{
      [](auto& body) { body.clear_frames(); },
      [](auto& body) { body.mutable_frames()->RemoveLast(); },
      [](auto& body) { body.add_frames(); },
      [](auto& body) { body.add_frames()->set_pages(1); },
      [](auto& body) { body.mutable_frames(2)->set_bytes(UINT32_MAX); },
      [](auto& body) { body.set_deltas("\1"); },
      [](auto& body) { body.mutable_similar(); },
      [](auto& body) {
        body.mutable_frames(0)->set_pages(257);
        body.mutable_frames(1)->set_pages(255);
      }};
  for (size_t i = 0; i < spoilers.size(); ++i) {
    auto spoiled = reply();
    spoilers[i](spoiled.body);
    EXPECT_THROW(split_into_frames(spoiled, kPages), Error) << i;
  }
}

}  // namespace
}  // namespace gangway::transfer

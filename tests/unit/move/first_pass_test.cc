// The reads of a move's first pass stand for the source's sweep, where they prove as much.
#include <gmock/gmock.h>

#include "guest/tracking/memory_verifier.h"
#include "move/guest_pages.h"
#include "support/inert_guest.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::move {
namespace {

using guest::numbers_in;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr PageNumber kPages = 1500;

// It offers evidence, and its tracking sees no write: each is a direct read that began earlier.
struct QuietVmm : guest::InertVmm {
  MutableBytes bytes() const override { return content.span(); }
  guest::Doubt start_tracking() override { return std::nullopt; }
  guest::Doubt inspect() const override { return std::nullopt; }
  std::optional<guest::Changes> take_changes(guest::PageRange, guest::Protect) override {
    return guest::Changes();
  }
  bool quiesce() override { return true; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    InertVmm::read(pages, into);
    pages_read += pages.size();
    if (after_read) std::exchange(after_read, nullptr)();
  }

  const Buffer content = Buffer::copy_of(as_bytes(pages_from(1, kPages)));
  mutable std::atomic<size_t> pages_read = 0;
  mutable std::function<void()> after_read;
};

struct FirstPass : testing::Test {
  FirstPass() {
    result_of(instance->rehash(numbers_in({0, kPages}), compute(), Priority::kNormal));
    result_of(instance->tracker().start(guest::PageTracker::End::kSource));
  }
  void pull(PageNumber begin, PageNumber end) {
    const Buffer copies((end - begin) * kPageSize);
    source->read_and_check(numbers_in({begin, end}), copies.span());
  }
  void change(PageNumber page) { page::page_at(vmm->bytes(), page)[0] ^= 1; }
  std::vector<PageNumber> sweep() {
    vmm->pages_read = 0;
    return result_of(verifier.check_ahead());
  }

  QuietVmm* const vmm = new QuietVmm;
  std::shared_ptr<guest::LocalGuest> instance = std::make_shared<guest::LocalGuest>(
      proto::GuestDefinition(), InstanceId{1}, std::unique_ptr<guest::Vmm>(vmm), /*empty=*/false);
  guest::MemoryVerifier verifier{*instance, std::nullopt};
  std::unique_ptr<transfer::PageSource> source = as_source(instance, verifier.read_log());
};

TEST_F(FirstPass, LeavesTheSweepOnlyThePagesThatWereNotPulledOrDiffered) {
  change(7);
  change(1000);
  result_of(verifier.quiesce());
  pull(0, 1000);
  EXPECT_THAT(sweep(), ElementsAre(7, 1000));
  EXPECT_EQ(vmm->pages_read, 1 + 500);
}

TEST_F(FirstPass, ProvesNothingBeforeTheQuietStop) {
  pull(0, kPages);
  change(7);
  result_of(verifier.quiesce());
  EXPECT_THAT(sweep(), ElementsAre(7));
}

TEST_F(FirstPass, ProvesNothingWithAReadThatAQuietStopHasOvertaken) {
  result_of(verifier.quiesce());
  vmm->after_read = [&] {
    change(7);
    result_of(verifier.quiesce());
  };
  pull(0, kPages);
  EXPECT_THAT(sweep(), ElementsAre(7));
}

TEST_F(FirstPass, ProvesNothingOfHashesThatAreSetAfterIt) {
  result_of(verifier.quiesce());
  pull(0, kPages);
  instance->table().set(7, page::hash_pages(as_bytes(page_numbered(5000)))[0]);
  EXPECT_THAT(sweep(), ElementsAre(7));
}

TEST_F(FirstPass, HasTheChunksBehindItCheckedOnlyOnce) {
  result_of(verifier.quiesce());
  change(300);
  pull(0, 256);
  EXPECT_THAT(result_of(verifier.check_chunks({{0, 512}})), ElementsAre(300));
  change(300);
  pull(512, kPages);
  EXPECT_THAT(sweep(), IsEmpty());
  EXPECT_EQ(vmm->pages_read, 1);
}

}  // namespace
}  // namespace gangway::move

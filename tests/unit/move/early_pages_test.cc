#include <gmock/gmock.h>
#include <sys/mman.h>

#include <thread>

#include "base/memory_limit.h"
#include "move/early_room.h"
#include "move/guest_pages.h"
#include "support/inert_guest.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::move {
namespace {

using testing::IsEmpty;

constexpr PageNumber kPages = 600;

struct EmptyVmm : guest::InertVmm {
  explicit EmptyVmm(size_t pages = kPages) : content(pages * kPageSize) {}
  MutableBytes bytes() const override { return content; }
  mutable std::vector<uint8_t> content;
};

struct EarlyPagesTest : testing::Test {
  void write(PageNumber first, const std::string& pages) {
    const PageNumber end = first + pages.size() / kPageSize;
    sink->write(guest::numbers_in({first, end}), as_bytes(pages),
                page::hash_pages(as_bytes(pages)));
  }
  static std::vector<PageNumber> wrong_pages(const auto& memory, const std::string& expected) {
    const Buffer found(kPages * kPageSize);
    memory.read(guest::numbers_in({0, kPages}), found.span());
    return differing_pages(as_text(found.span()), expected);
  }

  std::shared_ptr<guest::LocalGuest> instance = std::make_shared<guest::LocalGuest>(
      proto::GuestDefinition(), InstanceId{1}, std::make_unique<EmptyVmm>(), /*empty=*/true);
  std::optional<GuestSink> sink{std::in_place, proto::GuestDefinition(), kPages};
};

// The guest gets a table of its own. A second whole one would take 192 MiB.
TEST_F(EarlyPagesTest, TakeNoMemoryForTheHashesOfPagesThatComeLater) {
  const uint64_t before = private_memory_bytes();
  sink.emplace(proto::GuestDefinition(), 16 * kGiB / kPageSize);
  write(0, pages_from(1, kPages));
  EXPECT_LT(private_memory_bytes(), before + 64 * kMiB);
}

TEST_F(EarlyPagesTest, ReachTheGuestAndOverwriteNoNewerOnes) {
  const auto for_others = sink->as_resident();
  write(0, pages_from(1, 500));
  EXPECT_THAT(wrong_pages(*for_others, pages_from(1, 500) + zero_pages(100)), IsEmpty());

  Task<> passing_on = sink->attach(instance);
  write(490, pages_from(1000, 20));
  const std::string expected = pages_from(1, 490) + pages_from(1000, 20) + zero_pages(90);
  EXPECT_THAT(wrong_pages(*sink, expected), IsEmpty());
  const page::Digest check = sink->table().check(guest::numbers_in({0, kPages}));

  result_of(std::move(passing_on));
  EXPECT_THAT(wrong_pages(instance->memory(), expected), IsEmpty());
  EXPECT_THAT(wrong_pages(*for_others, expected), IsEmpty());
  EXPECT_EQ(instance->table().check(guest::numbers_in({0, kPages})), check);
  EXPECT_THAT(result_of(instance->sweep(Priority::kNormal)), IsEmpty());
}

TEST(EarlyPages, OfManyStripesReachTheirPlaces) {
  constexpr PageNumber kMany = 5000;
  const auto instance = std::make_shared<guest::LocalGuest>(
      proto::GuestDefinition(), InstanceId{1}, std::make_unique<EmptyVmm>(kMany), /*empty=*/true);
  GuestSink sink({}, kMany);
  const auto write = [&](const std::vector<PageNumber>& pages, const std::string& content) {
    sink.write(pages, as_bytes(content), page::hash_pages(as_bytes(content)));
  };
  write(guest::numbers_in({2000, 4200}), pages_from(1, 2200));
  write({5, 2047, 2048, 4999}, pages_from(5000, 4));
  Task<> passing_on = sink.attach(instance);
  write({4095, 4096}, pages_from(6000, 2));
  result_of(std::move(passing_on));

  const std::string expected = zero_pages(5) + page_numbered(5000) + zero_pages(1994) +
                               pages_from(1, 47) + pages_from(5001, 2) + pages_from(50, 2046) +
                               pages_from(6000, 2) + pages_from(2098, 103) + zero_pages(799) +
                               page_numbered(5003);
  const Buffer found(kMany * kPageSize);
  instance->memory().read(guest::numbers_in({0, kMany}), found.span());
  EXPECT_THAT(differing_pages(as_text(found.span()), expected), IsEmpty());
  EXPECT_THAT(result_of(instance->sweep(Priority::kNormal)), IsEmpty());
}

struct ScratchOnly : dedup::CacheHolder {
  std::set<std::string> left() const override { return {}; }
  Task<dedup::CacheFiles> open(std::string) override { co_return dedup::CacheFiles(); }
  void hold(const std::string&, const dedup::CacheFiles&) override {}
  void drop(const std::string&) override {}
  std::shared_ptr<const File> make_scratch() override {
    return std::make_shared<File>(::memfd_create("early", MFD_CLOEXEC));
  }
};

uint64_t fill(EarlyRoom& room) {
  uint64_t bytes = 0;
  while (room.take(16 * kMiB)) bytes += 16 * kMiB;
  return bytes;
}

// A daemon that is over its `daemon_memory` disconnects the source.
TEST_F(EarlyPagesTest, ThatAreBorrowedDoNotCountAsTheDaemonsOwnMemory) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizer's shadow of those pages is private memory";
#endif
  dedup::CacheBudget budget{.own_bytes = 5 * kGiB};
  EarlyRoom without_file(budget, 8 * kGiB);
  EXPECT_EQ(fill(without_file), 256 * kMiB);

  ScratchOnly holder;
  budget.holder = &holder;
  const EarlyRoom room(budget, 8 * kGiB);
  sink.emplace(proto::GuestDefinition(), 8 * kGiB / kPageSize);
  sink->keep_in(room.file());
  const std::string pages = pages_from(1, 256);
  const uint64_t before = private_memory_bytes();
  for (PageNumber first = 0; first < 128 * kMiB / kPageSize; first += 256) write(first, pages);
  EXPECT_LT(private_memory_bytes(), before + 64 * kMiB);
}

TEST(EarlyRoom, IsLentToALargeGuestWithinTheCachesBudgetAndGivenBack) {
  ScratchOnly holder;
  dedup::CacheBudget budget{.own_bytes = 5 * kGiB, .holder = &holder};
  {
    EarlyRoom small(budget, kGiB), large(budget, 8 * kGiB), huge(budget, 1024 * kGiB);
    EXPECT_EQ(fill(small), 256 * kMiB);
    EXPECT_EQ(budget.held_bytes, 0);
    EXPECT_EQ(fill(large), 2 * kGiB);
    EXPECT_EQ(fill(huge), 2560 * kMiB);
    EXPECT_EQ(budget.held_bytes, 4 * kGiB);
  }
  EXPECT_EQ(budget.held_bytes, 0);
}

TEST_F(EarlyPagesTest, AreGoneWithAMoveThatHadNoGuest) {
  const auto for_others = sink->as_resident();
  write(0, pages_from(1, 10));
  sink.reset();
  EXPECT_EQ(for_others->pin(), nullptr);
  EXPECT_THAT(wrong_pages(*for_others, zero_pages(kPages)), IsEmpty());
}

// Only ThreadSanitizer sees a race here, and it does so in either order.
TEST_F(EarlyPagesTest, AnyThreadMayAskForFailureWhileTheGuestIsAttached) {
  const std::jthread decoder([&] { EXPECT_FALSE(sink->has_failed()); });
  result_of(sink->attach(instance));
}

TEST_F(EarlyPagesTest, GoToNoGuestOfAnotherSize) {
  GuestSink larger({}, kPages + 1);
  EXPECT_THROW(std::ignore = larger.attach(instance), Error);
}

}  // namespace
}  // namespace gangway::move

#include <gmock/gmock.h>

#include <thread>

#include "base/memory_limit.h"
#include "move/guest_pages.h"
#include "support/inert_guest.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::move {
namespace {

using testing::IsEmpty;

constexpr PageNumber kPages = 600;

struct EmptyVmm : guest::InertVmm {
  MutableBytes bytes() const override { return content; }
  mutable std::vector<uint8_t> content = std::vector<uint8_t>(kPages * kPageSize);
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

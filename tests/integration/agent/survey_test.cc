#include "agent/survey.h"

#include <gmock/gmock.h>

#include "agent/compression_trials.h"
#include "guest/tracking/background_hasher.h"
#include "ledger/rules/domains.h"
#include "support/inert_guest.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::agent {
namespace {

constexpr PageNumber kPages = 16384;

class CountingGuest final : public guest::InertVmm {
 public:
  explicit CountingGuest(const std::string& content) : bytes_(Buffer::copy_of(as_bytes(content))) {}
  MutableBytes bytes() const override { return bytes_.span(); }
  guest::Doubt inspect() const override { return std::nullopt; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    PlainMemory::read(pages, into);
    pages_read += pages.size();
  }

  mutable std::atomic<size_t> pages_read = 0;

 private:
  const Buffer bytes_;
};

proto::GuestDefinition web() {
  proto::GuestDefinition definition;
  definition.set_name("web");
  definition.mutable_libvirt()->set_name("web");
  definition.mutable_libvirt()->set_uuid("5f0c1a52-7d0e-4c0b-9a51-3e2f6b8d4c17");
  return definition;
}

// A guest that was hashed once, with its first content.
class Surveyed {
 public:
  explicit Surveyed(const std::string& content)
      : local(std::make_shared<guest::LocalGuest>(
            web(), InstanceId{1}, std::make_unique<CountingGuest>(content), false)) {
    result_of(guest::hash_stale_pages(*local, Time::max()));
    process().pages_read = 0;
  }

  CountingGuest& process() const { return dynamic_cast<CountingGuest&>(local->vmm()); }
  void write(PageNumber first, const std::string& content) const {
    std::ranges::copy(content, page::page_at(process().bytes(), first).data());
  }
  std::string content() const { return std::string(as_text(process().bytes())); }

  proto::SurveyReply ask(proto::Survey request) const {
    request.set_one_in(32);
    move::FullReads full_reads;
    return result_of(survey({local}, request, full_reads));
  }
  proto::GuestSurvey describe() const {
    proto::Survey request;
    request.add_guests(local->name());
    for (;; request.set_continued(true)) {
      const proto::SurveyReply reply = ask(request);
      if (!reply.guests(0).unfinished()) return reply.guests(0);
    }
  }

  const std::shared_ptr<guest::LocalGuest> local;
};

void expect_as_with_fresh_hashes(const Surveyed& guest) {
  const proto::GuestSurvey found = guest.describe(), fresh = Surveyed(guest.content()).describe();
  EXPECT_EQ(found.nonzero_pages(), fresh.nonzero_pages());
  EXPECT_THAT(found.samples(), testing::UnorderedElementsAreArray(fresh.samples()));
  EXPECT_GT(found.samples_size(), 64);
}

TEST(Survey, SeesMemoryThatWasFilledAfterItWasHashed) {
  const Surveyed guest(zero_pages(kPages));
  guest.write(0, pages_from(1, kPages / 2));
  expect_as_with_fresh_hashes(guest);
}

TEST(Survey, SeesMemoryThatWasReplacedOrCleared) {
  const Surveyed guest(pages_from(1, kPages));
  guest.write(0, pages_from(100'000, kPages / 4) + zero_pages(kPages / 4));
  expect_as_with_fresh_hashes(guest);
  EXPECT_LT(guest.process().pages_read, 0.6 * kPages) << "the other half has not changed";
}

TEST(Survey, SeesScatteredWrites) {
  const Surveyed guest(pages_from(1, kPages));
  for (PageNumber page = 0; page < kPages; page += 4)
    guest.write(page, page_numbered(100'000 + page));
  expect_as_with_fresh_hashes(guest);
}

TEST(Survey, ReadsLittleOfAGuestThatHasHardlyChanged) {
  const Surveyed guest(pages_from(1, kPages));
  guest.write(0, pages_from(100'000, kPages / 100));
  EXPECT_EQ(guest.describe().nonzero_pages(), kPages);
  EXPECT_LT(guest.process().pages_read, kPages / 20);
}

TEST(Survey, GoesOnHashingWhereItsTimeRanOut) {
  const Surveyed guest(pages_from(1, kPages));
  guest.local->tracker().set_stale({0, kPages});
  EXPECT_FALSE(result_of(guest::hash_stale_pages(*guest.local, now())));
  EXPECT_TRUE(result_of(guest::hash_stale_pages(*guest.local, Time::max())));
  EXPECT_EQ(guest.process().pages_read, kPages);
}

TEST(Survey, DescribesADomainUnderTheNameThatWasAsked) {
  proto::Survey request;
  request.add_guests(ledger::unique_name(web().libvirt()));
  const proto::SurveyReply reply = Surveyed(pages_from(1, 64)).ask(request);
  ASSERT_EQ(reply.guests_size(), 1);
  EXPECT_EQ(reply.guests(0).guest(), request.guests(0));
}

TEST(Survey, DoesNotTakeAGuestThatHasFilledItsMemoryForAWriter) {
  const Surveyed guest(zero_pages(64));
  guest.local->tracker().dirty_bytes_per_second = -1;
  guest.local->note_running();
  run_until([&] { return guest.process().pages_read > 64; });  // all, and then the rate's sample
  guest.write(0, pages_from(1, 64));
  run_until([&] { return guest.local->dirty_bytes_per_second() >= 0; });
  EXPECT_EQ(guest.describe().dirty_bytes_per_second(), 0);
  guest.local->retire();
}

TEST(Survey, FindsFilledMemoryHashedAlready) {
  constexpr PageNumber kHalf = kPages / 2;
  const Surveyed guest(pages_from(1, kHalf) + zero_pages(kHalf));
  const page::DigestTable& table = guest.local->table();
  const page::Tag overwritten = table.tag(kHalf - 1);
  guest.write(kHalf - 1, pages_from(100'000, kHalf + 1));
  guest.local->note_running();
  run_until([&] { return table.tag(kPages - 1) != page::Tag{} && guest.local->stale().none(); });
  EXPECT_EQ(table.tag(kHalf - 1), overwritten) << "the slow circle has not come that far";
  guest.process().pages_read = 0;
  EXPECT_EQ(guest.describe().nonzero_pages(), kPages);
  EXPECT_LT(guest.process().pages_read, kHalf);
  guest.local->retire();
}

TEST(Survey, DoesNotLendPagesThatAreGone) {
  const Surveyed guest(pages_from(1, kPages));
  proto::Survey request;
  *request.mutable_wanted() = guest.describe().samples();
  guest.write(0, zero_pages(kPages / 2));
  const proto::GuestSurvey left = Surveyed(guest.content()).describe();
  EXPECT_THAT(guest.ask(request).held(), testing::UnorderedElementsAreArray(left.samples()));
}

TEST(Survey, BelievesATrialOfCompressionOnlyWhileTheMemoryIsAlike) {
  const Surveyed guest(pages_from(1, kPages / 8) + zero_pages(kPages / 2));
  guest.local->compression = {.share = 0.3,
                              .similarity_saving = 0.5,
                              .sampled_size = QuickSample::of(guest.process()).size()};
  EXPECT_EQ(guest.describe().compressed_share(), 0.3);
  EXPECT_EQ(guest.describe().similarity_saving(), 0.5);
  guest.write(kPages / 8, pages_from(100'000, kPages / 2));
  EXPECT_GT(guest.describe().compressed_share(), 0.99);
  EXPECT_EQ(guest.describe().similarity_saving(), 0);
}

}  // namespace
}  // namespace gangway::agent

// What tracking and hashing ahead cost a guest, on the real kernel.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <fstream>

#include "integration/guest/devious.h"

namespace gangway::guest {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::Optional;

std::string first_line_of(const Path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

class Tracking : public DeviousGuest {
 protected:
  ~Tracking() override {
    if (guest_) guest_->retire();
  }

  void hash_ahead(size_t pages_left = 0) {
    guest_->note_running();
    run_until([&] { return guest_->stale().count() <= pages_left; });
  }

  size_t count_descriptors() const {
    return std::ranges::distance(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid())));
  }

  bool advise(int advice, size_t bytes) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const iovec part{reinterpret_cast<void*>(memory().blocks()[0].address), bytes};
    return ::syscall(SYS_process_madvise, memory().process().pidfd(), &part, 1, advice, 0) >= 0;
  }
};

class HashingAhead : public Tracking, public testing::WithParamInterface<const char*> {};

TEST_P(HashingAhead, ProtectsSplitsAndAllocatesNothing) {
  boot(GetParam());
  const auto footprint = [&] {
    const std::string status = procfs::read(pid(), "status").value();
    return smaps("Rss") + smaps("AnonHugePages") + smaps("VmFlags") +
           status.substr(status.find("VmPTE"), 20);
  };
  const std::string before = footprint();
  hash_ahead();
  EXPECT_EQ(footprint(), before);
  EXPECT_THAT(result_of(guest_->sweep(Priority::kNormal)), testing::IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(, HashingAhead, testing::Values("small", "huge", "shared"));

TEST_F(Tracking, HashingAheadFindsLaterWrites) {
  boot();
  hash_ahead();
  const page::Tag before = guest_->table().tag(1);
  tries("store");
  run_until([&] { return guest_->table().tag(1) != before; });
}

TEST_F(Tracking, HashingAheadLeavesPagesInSwap) {
  boot();
  if (!advise(MADV_PAGEOUT, kHugePageBytes) || smaps_bytes("Swap") == 0) GTEST_SKIP() << "no swap";
  const uint64_t swapped = smaps_bytes("Swap");
  hash_ahead(swapped / kPageSize);
  EXPECT_EQ(smaps_bytes("Swap"), swapped);
  EXPECT_EQ(guest_->stale().count(), swapped / kPageSize);
}

TEST_F(Tracking, ReadingLeavesPagesMerged) {
  if (first_line_of("/sys/kernel/mm/ksm/run") != "1") GTEST_SKIP() << "KSM is off";
  boot();
  ASSERT_TRUE(tries("merge"));
  const auto merged = [&] { return std::stoul(procfs::read(pid(), "ksm_merging_pages").value()); };
  ASSERT_TRUE(eventually([&] { return merged() == guest_->pages() / 2; }));
  hash_ahead();
  EXPECT_EQ(smaps_bytes("Private_Dirty"), 0);
}

// It parts all merged pages of its machine, so only tests/kvm runs it.
TEST_F(Tracking, DISABLED_SoftDirtyBitsAreNotBelievedOncePagesHaveBeenMerged) {
  const auto set_ksm = [](int mode) { std::ofstream("/sys/kernel/mm/ksm/run") << mode; };
  constexpr int kRun = 1, kPartAll = 2;
  set_ksm(kPartAll);
  boot();
  ASSERT_TRUE(tries("merge"));
  const Pagemap pagemap(pid());
  SoftDirtyBits bits(memory().process(), pagemap);
  Changes changes;
  ASSERT_TRUE(bits.take(memory().blocks()[0], 0, Protect::kNothing, changes));
  set_ksm(kRun);
  ASSERT_TRUE(eventually([] { return first_line_of("/sys/kernel/mm/ksm/pages_sharing") != "0"; }));
  set_ksm(kPartAll);
  EXPECT_EQ(SoftDirtyBits::inspect_kernel(), std::nullopt);
  EXPECT_FALSE(bits.take(memory().blocks()[0], 0, Protect::kNothing, changes));
  set_ksm(kRun);
}

TEST_F(Tracking, LeavesNothingBehindAndGivesHugePagesBack) {
  boot("huge");
  const size_t descriptors = count_descriptors();
  const uint64_t huge = smaps_bytes("AnonHugePages");
  result_of(guest_->tracker().start(PageTracker::End::kSource));
  EXPECT_THAT(smaps("VmFlags"), HasSubstr(" uw"));
  EXPECT_EQ(smaps_bytes("AnonHugePages"), huge);
  tries("store");
  if (huge == 0 || ::geteuid() != 0) GTEST_SKIP() << "it needs huge pages, and root to join them";
  EXPECT_LT(smaps_bytes("AnonHugePages"), huge);
  guest_->note_running();
  run_until([&] { return smaps_bytes("AnonHugePages") == huge; });
  EXPECT_THAT(smaps("VmFlags"), Not(HasSubstr(" uw")));
  EXPECT_TRUE(eventually([&] { return count_descriptors() <= descriptors; }));
}

TEST_F(Tracking, PopulatingGivesHugePagesAndChangesNothing) {
  boot("huge");
  const std::string before = content_of(memory()).substr(0, kBytes / 2);
  const bool has_huge_pages = smaps_bytes("AnonHugePages") > 0;
  tries("discard-hole");
  result_of(guest_->prefault({4, 5, 6}));
  EXPECT_EQ(smaps_bytes("Rss"), kBytes / 2 + kHugePageBytes);
  EXPECT_EQ(smaps_bytes("AnonHugePages"), has_huge_pages ? smaps_bytes("Rss") : 0);
  EXPECT_TRUE(content_of(memory()) == before + std::string(kBytes / 2, '\0'));
}

TEST_F(Tracking, CanBeTurnedOff) {
  settings_.track_writes = false;
  boot();
  EXPECT_THAT(memory().inspect(), Optional(HasSubstr("track_writes")));
  hash_stale_pages();
  result_of(guest_->tracker().start(PageTracker::End::kSource));
  EXPECT_THAT(smaps("VmFlags"), Not(HasSubstr(" uw")));
  tries("store");
  result_of(guest_->scan(Priority::kNormal));
  EXPECT_THAT(page::members_of(guest_->stale()), testing::ElementsAre(1));
}

}  // namespace
}  // namespace gangway::guest

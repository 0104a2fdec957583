// Each known way to change a guest's memory, tried on the real kernel. It must be refused, or be
// seen by tracking, or make the pause read all memory.
#include "guest/process/evidence.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "integration/guest/devious.h"
#include "support/pages.h"

namespace gangway::guest {
namespace {

using testing::HasSubstr;
using testing::Optional;

class Evidence : public DeviousGuest {
 protected:
  void begin_move(const char* kind = "small") {
    if (!guest_) boot(kind);
    result_of(guest_->tracker().start(PageTracker::End::kSource));
    send_a_round();
    verifier_.emplace(*guest_, std::nullopt);
  }

  void begin_arrival(const char* kind, Doubt doubt = std::nullopt) {
    boot(kind);
    hash_stale_pages();
    verifier_.emplace(*guest_, std::move(doubt));
    result_of(verifier_->check_arrived_pages());
  }

  void send_a_round() {
    result_of(guest_->scan(Priority::kNormal));
    hash_stale_pages();
  }

  void check_ahead() {
    result_of(verifier_->quiesce());
    result_of(verifier_->check_ahead());
  }

  // Returns how many pages differ, and fails the test if the pause has missed any.
  size_t pause() {
    guest_->vmm().departure().pause();
    const auto found = result_of(verifier_->check_in_pause([] {}));
    EXPECT_EQ(found, result_of(guest_->compare(numbers_in(all_of(memory())), Priority::kNormal)));
    return found.size();
  }

  std::optional<MemoryVerifier> verifier_;
};

enum class Fate { kRefused, kSeen, kReadInFull };
struct Trick {
  std::string name;
  Fate fate;
};
void PrintTo(const Trick& trick, std::ostream* to) { *to << trick.name; }

class Tricks : public Evidence,
               public testing::WithParamInterface<std::tuple<Trick, const char*>> {};

TEST_P(Tricks, AtTheLastMomentAreRefusedOrSeenOrMakeThePauseReadAll) {
  const auto& [trick, kind] = GetParam();
  begin_move(kind);
  check_ahead();
  const bool did = tries(trick.name);
  if (!did && trick.name == "ring") GTEST_SKIP() << "io_uring is not allowed here";
  EXPECT_EQ(did, trick.fate != Fate::kRefused);
  const size_t differing = pause();
  EXPECT_EQ(verifier_->doubt().has_value(), trick.fate == Fate::kReadInFull);
  // The kernel is free to keep pages that have only been offered to it.
  EXPECT_TRUE(differing > 0 || trick.fate == Fate::kRefused || trick.name == "free");
}
INSTANTIATE_TEST_SUITE_P(Private, Tricks,
                         testing::Combine(testing::ValuesIn<std::vector<Trick>>(
                                              {{"store", Fate::kSeen},
                                               {"store-to-hole", Fate::kSeen},
                                               {"own-mem", Fate::kSeen},
                                               {"discard", Fate::kSeen},
                                               {"discard-huge", Fate::kSeen},
                                               {"discard-and-read", Fate::kSeen},
                                               {"write-and-discard", Fate::kSeen},
                                               {"pageout", Fate::kSeen},
                                               {"free", Fate::kSeen},
                                               {"move-away", Fate::kSeen},
                                               {"fork", Fate::kSeen},
                                               {"ring", Fate::kSeen},
                                               {"remove", Fate::kRefused},
                                               {"map-again", Fate::kRefused},
                                               {"map-over", Fate::kReadInFull},
                                               {"map-shared-over", Fate::kReadInFull},
                                               {"protect-again", Fate::kReadInFull},
                                               {"unshare-descriptors", Fate::kReadInFull},
                                               {"unknown-descriptor", Fate::kReadInFull}}),
                                          testing::Values("small", "huge")));
INSTANTIATE_TEST_SUITE_P(
    Shared, Tricks,
    testing::Values(std::tuple(Trick{"map-again", Fate::kReadInFull}, "shared"),
                    std::tuple(Trick{"remove", Fate::kReadInFull}, "shared"),
                    std::tuple(Trick{"fork", Fate::kReadInFull}, "shared"),
                    std::tuple(Trick{"second-and-unmap", Fate::kReadInFull}, "map-twice"),
                    std::tuple(Trick{"pwrite", Fate::kReadInFull}, "memfd"),
                    std::tuple(Trick{"punch", Fate::kReadInFull}, "memfd")));

TEST_F(Evidence, APageThatIsWrittenCheckedAndDiscardedBetweenTwoScansIsSeen) {
  begin_move();
  result_of(verifier_->quiesce());
  tries("store-to-hole");
  const std::array<PageNumber, 1> last = {kBytes / kPageSize - 1};
  ASSERT_EQ(result_of(guest_->rehash(last, compute(), Priority::kNormal)).size(), 1);
  result_of(verifier_->check_ahead());
  tries("discard-hole");
  EXPECT_EQ(pause(), 1);
  EXPECT_EQ(verifier_->doubt(), std::nullopt);
}

TEST_F(Evidence, AWrittenPageThatTheKernelReclaimsIsSeen) {
  begin_move();
  check_ahead();
  tries("store");
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec all{reinterpret_cast<void*>(memory().blocks()[0].address), kBytes};
  if (::syscall(SYS_process_madvise, memory().process().pidfd(), &all, 1, MADV_PAGEOUT, 0) < 0) {
    GTEST_SKIP() << "it is not allowed";
  }
  EXPECT_EQ(pause(), 1);
  EXPECT_EQ(verifier_->pages_read_in_pause(), 1);
}

TEST_F(Evidence, APauseReadsOnlyWhatWasWrittenSinceTheQuietMoment) {
  begin_move();
  tries("discard");  // the check reads this hole, and that must not pass for a write
  send_a_round();
  check_ahead();
  tries("store-to-hole");
  send_a_round();
  EXPECT_EQ(pause(), 0);
  EXPECT_EQ(verifier_->pages_read_in_pause(), 1);
}

TEST_F(Evidence, DirectReadsInFlightAcrossScansAreCovered) {
  replace_file(disk_, std::string(kBytes / 2, 'x') + std::string(kBytes / 2, 'y'));
  boot();
  for (int move = 0; move < 20; ++move) {
    if (!tries("direct-reads")) GTEST_SKIP() << "/var/tmp has no direct I/O";
    begin_move();
    check_ahead();
    send_a_round();
    send_a_round();
    pause();
    EXPECT_EQ(verifier_->doubt(), std::nullopt);
  }
}

TEST_F(Evidence, AnotherProcessThatWritesAtTheLastMomentIsSeen) {
  begin_move("huge");
  check_ahead();
  flip_a_bit(memory(), 1);
  File::open(fmt::format("/proc/{}/mem", pid()), O_RDWR)
      .write_at(memory().blocks()[0].address, as_bytes("new"));
  EXPECT_EQ(pause(), 2);
  EXPECT_EQ(verifier_->doubt(), std::nullopt);
}

// Tracking misses this write, as it would one through VFIO. The parameter is what follows it.
class APinFromBeforeTheMove : public Evidence, public testing::WithParamInterface<const char*> {};

TEST_P(APinFromBeforeTheMove, MakesThePauseReadAll) {
  boot();
  if (!tries("pin")) GTEST_SKIP() << "io_uring is not allowed here";
  begin_move();
  check_ahead();
  ASSERT_TRUE(tries("write-through-pin"));
  send_a_round();
  ASSERT_FALSE(guest_->tracker().reported()[1]);
  tries(GetParam());
  EXPECT_GE(pause(), 1);
  EXPECT_THAT(verifier_->doubt(), Optional(HasSubstr("io_uring")));
  EXPECT_THAT(memory().inspect(), Optional(HasSubstr("io_uring")));
}
INSTANTIATE_TEST_SUITE_P(, APinFromBeforeTheMove, testing::Values("store-to-hole", "close-ring"));

TEST_F(Evidence, SharedMemoryIsADoubtBeforeAnyMove) {
  boot("shared");
  EXPECT_THAT(memory().inspect(), Optional(HasSubstr("second mapping")));
}

struct Arriving {
  const char* kind;
  std::string trick;
  bool has_file;
  bool has_second_way;  // once the trick has been tried
};
void PrintTo(const Arriving& each, std::ostream* to) { *to << each.kind << "," << each.trick; }

// The first flag is --verify full. With the second, the trick is tried while the device state is
// loaded, and without it before that.
class AnArrival : public Evidence,
                  public testing::WithParamInterface<std::tuple<Arriving, bool, bool>> {};

TEST_P(AnArrival, FindsWhatChangedAfterItsCheck) {
  const auto& [arriving, verify_full, while_loading] = GetParam();
  begin_arrival(arriving.kind, verify_full ? Doubt("the drain has --verify full") : std::nullopt);
  if (!while_loading) ASSERT_TRUE(tries(arriving.trick));
  result_of(verifier_->check_before_loading());
  if (while_loading) ASSERT_TRUE(tries(arriving.trick));
  const auto found = result_of(verifier_->check_after_loading());
  EXPECT_FALSE(found.empty());
  EXPECT_EQ(found, result_of(guest_->compare(numbers_in(all_of(memory())), Priority::kNormal)));
  // With a doubt all is read before loading, and with a second way in all is read after it.
  const bool was_opened_before = arriving.trick == "unknown-descriptor" && !while_loading;
  const bool doubted_before = verify_full || arriving.has_file || was_opened_before;
  const bool was_closed_before = arriving.trick == "second-and-unmap" && !while_loading;
  const int expected = int{doubted_before} + int{arriving.has_second_way && !was_closed_before};
  EXPECT_EQ(verifier_->pages_read_in_pause() / guest_->pages(), expected);
}
INSTANTIATE_TEST_SUITE_P(, AnArrival,
                         testing::Combine(testing::ValuesIn<std::vector<Arriving>>(
                                              {{"huge", "store", false, false},
                                               {"huge", "discard-huge", false, false},
                                               {"small", "unknown-descriptor", false, true},
                                               {"shared", "store", true, false},
                                               {"shared", "remove", true, false},
                                               {"shared", "map-again", true, true},
                                               {"map-twice", "second", true, true},
                                               {"map-twice", "second-and-drop", true, true},
                                               {"map-twice", "second-and-unmap", true, true},
                                               {"memfd", "pwrite", true, true}}),
                                          testing::Bool(), testing::Bool()));

TEST_F(Evidence, AnArrivalFindsWhatLoadingWritesThroughAPin) {
  boot();
  if (!tries("pin")) GTEST_SKIP() << "io_uring is not allowed here";
  hash_stale_pages();
  verifier_.emplace(*guest_, std::nullopt);
  result_of(verifier_->check_arrived_pages());
  result_of(verifier_->check_before_loading());
  ASSERT_TRUE(tries("write-through-pin"));
  EXPECT_THAT(result_of(verifier_->check_after_loading()), testing::ElementsAre(1));
  EXPECT_EQ(verifier_->pages_read_in_pause(), 2 * guest_->pages());
}

TEST_F(Evidence, AnArrivalIsCheckedBehindItsPagesAndKeepsTheHugePagesAhead) {
  constexpr PageNumber kChunk = page::DigestTable::kPagesInChunk;
  boot("huge");
  hash_stale_pages();
  page::PageSet hashed(guest_->pages());
  guest_->table().take_changed(hashed);
  verifier_.emplace(*guest_, std::nullopt);
  page::PageSet in_offers(guest_->pages());
  in_offers.set(kChunk + 1);
  FilledChunks filled(/*pages_behind=*/kChunk, in_offers);
  const auto arrive = [&](PageRange range) {
    const std::string content = pages_from(range.begin, range.end - range.begin);
    guest_->place(numbers_in(range), as_bytes(content), page::hash_pages(as_bytes(content)));
    result_of(verifier_->check_filled_chunks(filled));
  };
  const uint64_t in_huge_pages = smaps_bytes("AnonHugePages");
  for (PageNumber page = 0; page < 4 * kChunk; page += kChunk / 2)
    arrive({page, page + kChunk / 2});
  EXPECT_EQ(smaps_bytes("AnonHugePages"), in_huge_pages);

  result_of(verifier_->check_arrived_pages());
  EXPECT_EQ(verifier_->pages_read_ahead(), guest_->pages() - 2 * kChunk);
}

TEST_F(Evidence, AnArrivalFindsWhatChangedBeforeOrAfterTheCheckOfItsChunk) {
  boot("huge");
  hash_stale_pages();
  verifier_.emplace(*guest_, std::nullopt);
  flip_a_bit(memory(), 1);
  const page::PageSet in_offers(guest_->pages());
  FilledChunks filled(/*pages_behind=*/0, in_offers);
  result_of(verifier_->check_filled_chunks(filled));
  flip_a_bit(memory(), 600);
  result_of(verifier_->check_arrived_pages());
  result_of(verifier_->check_before_loading());
  EXPECT_THAT(result_of(verifier_->still_differing()), testing::ElementsAre(1, 600));
  EXPECT_EQ(verifier_->doubt(), std::nullopt);
}

TEST_F(Evidence, AnAdoptedGuestHasIt) {
  boot();
  const auto adopted = adopt(settings_, definition_, directory(0));
  EXPECT_EQ(adopted->memory().start_tracking(), std::nullopt);
  EXPECT_EQ(adopted->memory().inspect(), std::nullopt);
}

TEST_F(Evidence, AGuestThatAnotherProgramTracksIsReadInFull) {
  boot();
  const auto other = adopt(settings_, definition_, directory(0));
  ASSERT_EQ(other->memory().start_tracking(), std::nullopt);
  begin_move();
  check_ahead();
  tries("store");
  EXPECT_EQ(pause(), 1);
  EXPECT_THAT(verifier_->doubt(), Optional(HasSubstr("cannot be tracked")));
}

TEST_F(Evidence, NestedVmxIsADoubtUnlessKvmShowsThatItIsUnused) {
  const auto put = [&](const Path& file, const char* text) {
    std::filesystem::create_directories((root_ / file).parent_path());
    replace_unsynced_file(root_ / file, text);
  };
  const auto doubt = [&] { return look_for_nested_vmx(::getpid(), root_); };
  const Path counters = fmt::format("kernel/debug/kvm/{}-11", ::getpid());
  EXPECT_EQ(doubt(), std::nullopt) << "not Intel's";
  put("module/kvm_intel/parameters/nested", "N\n");
  EXPECT_EQ(doubt(), std::nullopt);
  put("module/kvm_intel/parameters/nested", "Y\n");
  EXPECT_THAT(doubt(), Optional(HasSubstr("debugfs")));
  put(counters / "nested_run", "0\n");
  EXPECT_THAT(doubt(), Optional(HasSubstr("debugfs")));
  put(counters / "guest_mode", "0\n");
  EXPECT_EQ(doubt(), std::nullopt);
  put(counters / "guest_mode", "1\n");
  EXPECT_THAT(doubt(), Optional(HasSubstr("uses nested VMX")));
  put(counters / "guest_mode", "0\n");
  put(counters / "nested_run", "7430\n");
  EXPECT_THAT(doubt(), Optional(HasSubstr("uses nested VMX")));
}

}  // namespace
}  // namespace gangway::guest

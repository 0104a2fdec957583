// The hard cases of a move, each forced by a script. ScriptedGuest and SmallCluster check in all of
// them that the guest runs in one place, resumes byte for byte, and is saved on two hosts.
#include <latch>

#include "page/delta.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::MoveRecord;
using testing::HasSubstr;

constexpr size_t kPages = 100;  // they fit in one offer
const std::string kContent = pages_from(1, kPages);
const std::string kOld = page_numbered(1 + 7);  // what page 7 holds at first
const std::string kNew = page_numbered(1000);

// Fails the test unless the move was committed.
proto::PageCounts committed(const MoveRecord& move) {
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
  return move.stats().pages();
}

std::string with_bit_flipped(std::string page) {
  page[2000] ^= 4;
  return page;
}

class ChangingPages : public testing::Test {
 protected:
  // Whether the offer that holds page 7 has been pulled.
  static bool is_pulled(ScriptedGuest& guest) {
    return guest.on("b1").memory().starts_with(page_numbered(1));
  }

  SmallCluster cluster_{{"a1", "b1", "b2", "b3"}};
};

TEST_F(ChangingPages, ZerosAndDuplicatesWithinAGuestDoNotCross) {
  auto& guest = cluster_.boot("a1", kContent + zero_pages(50) + kContent + kOld + kOld);
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.zero(), 50);
  EXPECT_EQ(pages.crossed(), kPages);
  EXPECT_EQ(pages.found_on_host(), kPages + 2);
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
}

TEST_F(ChangingPages, MemoryThatWasFilledAfterItWasHashedGoesInTheFirstRound) {
  auto& guest = cluster_.boot("a1", zero_pages(30) + pages_from(1, 30));
  run_until([&] { return guest.on("a1").looks > 1; });  // one read has hashed them all
  guest.on("a1").write_untracked(0, pages_from(1000, 60));
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.offered(), 60) << "none under its old content";
  EXPECT_EQ(pages.zero(), 0);
}

TEST_F(ChangingPages, CountsAddUpToTheMemoryAndWhatWasWrittenAgain) {
  auto& guest = cluster_.boot("a1", kContent + zero_pages(50));
  guest.cues.before_pause = [&] {
    guest.on("a1").write(kPages - 5, zero_pages(5) + pages_from(1000, 20));
  };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.zero(), 35);
  EXPECT_EQ(pages.zero() + pages.offered(), kPages + 50 + pages.offered_again());
}

TEST(ManyHosts, ClaimTheSamePagesAtTheSameMoment) {
  constexpr int kHosts = 6;
  constexpr size_t kShared = 1000;
  SmallCluster cluster({"s1", "t1", "u1", "v1", "w1", "x1", "b1", "b2", "b3", "b4", "b5", "b6"});
  std::latch all_about_to_offer(kHosts);
  std::vector<SmallCluster::Trip> trips;
  for (int i = 0; i < kHosts; ++i) {
    // Half of them have the pages the other way round, which invites waiting in a circle.
    std::string content;
    for (size_t k = 1; k <= kShared; ++k)
      content += page_numbered(i % 2 == 0 ? k : kShared + 1 - k);
    auto& guest = cluster.boot(fmt::format("{}1", "stuvwx"[i]), content);
    guest.cues.before_first_scan = [&] { all_about_to_offer.arrive_and_wait(); };
    trips.push_back({guest, fmt::format("b{}", 1 + i)});
  }

  uint64_t crossed = 0;
  uint64_t found_in_rack = 0;
  for (const MoveRecord& move : cluster.move_together(trips)) {
    crossed += committed(move).crossed();
    found_in_rack += committed(move).found_in_rack();
  }
  EXPECT_EQ(crossed, kShared);
  EXPECT_GT(found_in_rack, 0);
  EXPECT_EQ(cluster.arrivals('b'), kShared);
  EXPECT_EQ(cluster.resends('b'), 0);
}

TEST_F(ChangingPages, PageChangesBetweenHashingAndSending) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.after_scan = [&](int scan) {
    if (scan == 1) guest.on("a1").write(7, kNew);
  };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.offered(), kPages + 1) << "it was offered under both its contents";
  EXPECT_EQ(cluster_.arrivals('b', kOld), 0);
  EXPECT_EQ(cluster_.arrivals('b', kNew), 1);

  // The index still names b1 for the old content. That claim must pass to the next who wants it.
  EXPECT_EQ(committed(cluster_.move(cluster_.boot("a1", kContent), "b3")).crossed(), 1);
  EXPECT_EQ(cluster_.arrivals('b', kOld), 1);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(ChangingPages, PageChangesBeforeItIsPulledAndBackBeforeItIsHashedAgain) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.after_scan = [&](int scan) {
    if (scan == 1) guest.on("a1").write(7, kNew);
    if (scan > 1 && is_pulled(guest)) guest.on("a1").write_untracked(7, kOld);
  };
  // Its hashes are then as they always were, yet the destination does not have it.
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.offered(), kPages + 1);
  EXPECT_EQ(cluster_.arrivals('b', kOld), 1);
  EXPECT_EQ(cluster_.arrivals('b', kNew), 0);
}

TEST_F(ChangingPages, PageIsSentChangedSentAgainAndChangedBack) {
  auto& guest = cluster_.boot("a1", kContent);
  std::atomic<bool> changed = false;
  guest.cues.after_scan = [&](int) {
    if (is_pulled(guest) && !changed.exchange(true)) guest.on("a1").write(7, kNew);
  };
  // No guest is paused while the ledger is unreachable, so the new content goes in a round before.
  cluster_.ledger.before_change = [&](const proto::ChangeGuest&) {
    if (changed && cluster_.arrivals('b', kNew) == 0) throw Error(Error::kUnknown, "away");
  };
  guest.cues.before_pause = [&] { guest.on("a1").write(7, kOld); };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.offered_again(), 2);
  EXPECT_EQ(pages.found_on_host(), 1) << "from the vault, since the guest's copy was overwritten";
  EXPECT_EQ(cluster_.arrivals('b', kOld), 1);
  EXPECT_EQ(cluster_.arrivals('b', kNew), 1);
}

TEST_F(ChangingPages, PageBecomesZerosOrADuplicateInThePause) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.before_pause = [&] { guest.on("a1").write(20, zero_pages(1) + kOld); };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.zero(), 1);
  EXPECT_EQ(pages.found_on_host(), 1);
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
}

TEST_F(ChangingPages, UntrackedWritesAreFoundByTheSweep) {
  auto& guest = cluster_.boot("a1", kContent + zero_pages(1));
  guest.cues.before_pause = [&] {
    guest.on("a1").write_untracked(7, with_bit_flipped(kOld));
    guest.on("a1").write_untracked(8, zero_pages(1));
    guest.on("a1").write_untracked(kPages, kNew);
  };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.found_by_sweep(), 3);
  EXPECT_EQ(pages.crossed_as_delta(), 1);
}

TEST_F(ChangingPages, KernelCannotTrackWrites) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.tracked = false;
  guest.on("a1").write_untracked(3, page_numbered(2000));
  guest.cues.before_pause = [&] { guest.on("a1").write_untracked(7, kNew); };
  EXPECT_EQ(committed(cluster_.move(guest, "b1")).crossed(), kPages + 1);
}

TEST_F(ChangingPages, PageIsNeededAfterItsFirstGuestHasResumedAndOverwrittenIt) {
  // On the host that brought it, on that host's mirror, and on a host with no copy of its own.
  for (const std::string host : {"b1", "b1", "b3", "b2"}) {
    auto& guest = cluster_.boot("a1", kContent);
    guest.cues.on_arrival = [&guest, host] { guest.on(host).write(0, pages_from(5000, kPages)); };
    const auto pages = committed(cluster_.move(guest, host));
    EXPECT_EQ(pages.crossed() + pages.found_on_host() + pages.found_in_rack(), kPages);
    EXPECT_EQ(pages.found_in_rack(), host == "b1" ? 0 : kPages);
  }
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(ChangingPages, ResidentLendsItsPagesButNotThoseThatItHasOverwritten) {
  auto& resident = cluster_.boot("b2", kContent);
  resident.on("b2").write_untracked(7, kNew);
  const auto pages = committed(cluster_.move(cluster_.boot("a1", kContent), "b1"));
  EXPECT_EQ(pages.found_in_rack(), kPages - 1);
  EXPECT_EQ(pages.crossed(), 1);
}

TEST_F(ChangingPages, FlippedBitAtTheDestinationIsRepaired) {
  auto& guest = cluster_.boot("a1", kContent + zero_pages(1));
  guest.cues.before_pause = [&] {
    guest.on("b1").write_untracked(7, with_bit_flipped(kOld));
    guest.on("b1").write_untracked(kPages, with_bit_flipped(zero_pages(1)));
    guest.on("b1").write(9, kNew);
  };
  EXPECT_EQ(committed(cluster_.move(guest, "b1")).crossed(), kPages);
  EXPECT_THAT(cluster_.log(), HasSubstr("3 pages of guest-0 changed after they had arrived"));
}

TEST_F(ChangingPages, FlippedBitThatCannotBeRepairedAbortsTheMove) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.before_pause = [&] {
    guest.on("b1").write_untracked(7, with_bit_flipped(kOld));
    cluster_.damage_vault("b1");
  };
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_THAT(move.reason(), HasSubstr("damaged"));
  EXPECT_EQ(guest.on("a1").pauses, 1);
  EXPECT_TRUE(guest.runs_on("a1"));
  EXPECT_EQ(guest.on("a1").memory(), kContent);
}

TEST_F(ChangingPages, RetryAfterAnAbortSendsOnlyWhatHasChanged) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.on_load = [] { throw Error(Error::kFailed, "it would not load"); };
  for (const std::string host : {"b1", "b1"}) {
    const MoveRecord move = cluster_.move(guest, host);
    EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
    EXPECT_THAT(move.reason(), HasSubstr("it would not load"));
  }
  guest.cues = {};
  guest.on("a1").write(7, kNew);
  EXPECT_EQ(committed(cluster_.move(guest, "b3")).crossed(), 1);
  EXPECT_EQ(cluster_.arrivals('b'), kPages + 1);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST(ThreeRacks, GuestMovesFromAToBToCAndBack) {
  SmallCluster cluster({"a1", "a2", "b1", "b2", "c1", "c2"});
  auto& guest = cluster.boot("a1", kContent);
  uint64_t fresh = 1000;
  for (const std::string host : {"b1", "c1", "a1"}) {
    // The hashes that came with it are out of date before anything has looked at it.
    guest.cues.on_arrival = [&, host] {
      guest.on(host).write(7, page_numbered(++fresh));
      guest.on(host).write_untracked(8, page_numbered(++fresh));
    };
    EXPECT_EQ(committed(cluster.move(guest, host)).crossed(), kPages);
    cluster.close_gang();
  }
  EXPECT_EQ(cluster.ledger.guests[guest.name].epoch(), 4);
}

class CollidingFingerprints : public ChangingPages,
                              public testing::WithParamInterface<std::pair<uint32_t, size_t>> {};

TEST_P(CollidingFingerprints, NeverPutOnePageInAnothersPlace) {
  const auto [fingerprint_bytes, count] = GetParam();
  cluster_.gang.set_fingerprint_bytes(fingerprint_bytes);
  const page::Fingerprinter fingerprinter(cluster_.gang.secret(), fingerprint_bytes, "");
  std::set<page::Fingerprint> names;
  for (size_t i = 1; i <= count; ++i)
    names.insert(fingerprinter(page::sha256(as_bytes(page_numbered(i)))));
  ASSERT_LT(names.size(), count) << "within the first guest, and more with the second";

  committed(cluster_.move(cluster_.boot("a1", pages_from(1, count)), "b1"));
  committed(cluster_.move(cluster_.boot("a1", pages_from(1 + count, count)), "b3"));
  EXPECT_EQ(cluster_.arrivals('b'), 2 * count);
}
INSTANTIATE_TEST_SUITE_P(, CollidingFingerprints,
                         testing::Values(std::pair(1, 30), std::pair(2, 1500)));

class EqualFingerprints : public ChangingPages {
 protected:
  EqualFingerprints() {
    cluster_.gang.set_fingerprint_bytes(2);
    const page::Fingerprinter fingerprinter(cluster_.gang.secret(), 2, "");
    std::map<page::Fingerprint, std::string> seen;
    for (size_t i = 1; first_.empty(); ++i) {
      second_ = page_numbered(i);
      first_ = std::exchange(seen[fingerprinter(page::sha256(as_bytes(second_)))], second_);
    }
  }
  std::string first_;
  std::string second_;
};

TEST_F(EqualFingerprints, OneThatIsBorrowedIsNotSavedAsTheOther) {
  committed(cluster_.move(cluster_.boot("a1", first_ + second_), "b1"));
  committed(cluster_.move(cluster_.boot("a1", second_), "b1"));
  committed(cluster_.move(cluster_.boot("a1", first_), "b1"));
  EXPECT_EQ(cluster_.arrivals('b'), 2);
}

// Two pages whose first blocks differ but have one checksum.
std::pair<std::string, std::string> pages_with_one_signature(uint64_t gang_secret) {
  const page::BlockHasher hasher(gang_secret);
  std::map<uint32_t, uint64_t> seen;
  const auto variant = [](uint64_t number) {
    return std::string(as_text(page::sha256(bytes_of(number)).bytes)) + kOld.substr(32);
  };
  for (uint64_t number = 0;; ++number) {
    const auto [first, is_new] =
        seen.emplace(hasher.signature_of(as_bytes(variant(number)))[0], number);
    if (!is_new) return {variant(first->second), variant(number)};
  }
}

TEST_F(ChangingPages, DeltaWhoseChecksumCollidesIsSentAgainWhole) {
  const auto [before, after] = pages_with_one_signature(cluster_.gang.secret());
  auto& guest = cluster_.boot("a1", kContent + before);
  guest.cues.before_pause = [&] { guest.on("a1").write(kPages, with_bit_flipped(after)); };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.crossed_as_delta(), 1);
  EXPECT_EQ(pages.offered_again(), 2);
  EXPECT_EQ(pages.lacked_bases(), 1);
  EXPECT_EQ(cluster_.arrivals('b', with_bit_flipped(after)), 1);
}

TEST_F(ChangingPages, GuestThatLacksTheKeyCannotMakeItsBlocksCollide) {
  const auto [before, after] = pages_with_one_signature(cluster_.gang.secret() + 1);
  auto& guest = cluster_.boot("a1", kContent + before);
  guest.cues.before_pause = [&] { guest.on("a1").write(kPages, with_bit_flipped(after)); };
  const auto pages = committed(cluster_.move(guest, "b1"));
  EXPECT_EQ(pages.crossed_as_delta(), 1);
  EXPECT_EQ(pages.lacked_bases(), 0);
}

TEST_F(ChangingPages, IsolatedTenantSharesWithNobodyElse) {
  const auto crossed = [&](const std::string& tenant, const std::string& host) {
    return committed(cluster_.move(cluster_.boot("a1", kContent, tenant), host)).crossed();
  };
  cluster_.boot("b1", kContent, "resident");
  EXPECT_EQ(crossed("bank", "b1"), kPages);
  EXPECT_EQ(crossed("", "b1"), kPages);
  EXPECT_EQ(crossed("clinic", "b3"), kPages);
  EXPECT_EQ(crossed("bank", "b3"), 0);
  EXPECT_EQ(crossed("", "b2"), 0);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

}  // namespace
}  // namespace gangway

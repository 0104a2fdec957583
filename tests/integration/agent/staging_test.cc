// Passes of a staging, and the moves that use their pages. SmallCluster checks each guest.
#include "agent/staging/still_pages.h"
#include "ledger/rules/reserve.h"
#include "proto/move.pb.h"
#include "support/inert_guest.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::StagePass;
using testing::HasSubstr;
constexpr size_t kPages = 300;
const std::string kContent = pages_from(1, kPages);

class Staging : public testing::Test {
 protected:
  StagePass stage(const ScriptedGuest& guest, const std::string& host) {
    const StagePass pass = cluster_.stage(guest, host);
    EXPECT_EQ(pass.outcome(), StagePass::DONE) << pass.reason();
    return pass;
  }
  proto::MoveStats move(ScriptedGuest& guest, const std::string& host) {
    const proto::MoveRecord move = cluster_.move(guest, host);
    EXPECT_EQ(move.outcome(), proto::MoveRecord::COMMITTED) << move.reason();
    return move.stats();
  }

  SmallCluster cluster_{{"a1", "b1", "b2", "b3"}, /*scrubs=*/false};
};

TEST_F(Staging, OnlyReadsItsGuestWhoseMoveThenSendsOnlyWhatHasChanged) {
  ScriptedGuest& guest = cluster_.boot("a1", kContent + zero_pages(50));
  const StagePass pass = stage(guest, "b1");
  EXPECT_EQ(pass.staged_pages(), kPages);
  EXPECT_EQ(pass.pages().crossed(), kPages);
  EXPECT_EQ(pass.pages().zero(), 50);
  const ScriptedCopy& source = guest.on("a1");
  EXPECT_EQ(source.scans + source.pauses + source.quiet_stops + source.is_tracked, 0);

  guest.on("a1").write(20, pages_from(5000, 7));
  EXPECT_EQ(move(guest, "b1").pages().crossed(), 7);
}

TEST_F(Staging, LetsAPageThatHasChangedALittleCrossAsADelta) {
  ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b1");
  std::string later = kContent;
  for (size_t page = 0; page < kPages; page += 2) ++later[page * kPageSize + 1000];
  later.replace(kPageSize, kPageSize, zero_pages(1));
  guest.on("a1").write(0, later);
  const proto::PageCounts pages = move(guest, "b1").pages();
  EXPECT_EQ(pages.crossed(), kPages / 2);
  EXPECT_EQ(pages.crossed_as_delta(), kPages / 2);
}

TEST_F(Staging, ServesAGuestThatGoesToAnotherHostOfTheRack) {
  ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b1");
  const proto::MoveStats stats = move(guest, "b3");
  EXPECT_EQ(stats.pages().found_in_rack(), kPages);
  EXPECT_FALSE(stats.saw_failure());
}

TEST_F(Staging, BringsASharedPageOnceAndPutsItOnEachHostThatNeedsIt) {
  ScriptedGuest& twin = cluster_.boot("a1", kContent);
  stage(cluster_.boot("a1", kContent), "b1");
  stage(twin, "b2");
  EXPECT_EQ(move(twin, "b2").pages().found_on_host(), kPages);
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
}

TEST_F(Staging, IsBroughtUpToDateByAnotherPass) {
  ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b1");
  guest.on("a1").write(20, pages_from(5000, 7));
  EXPECT_EQ(stage(guest, "b1").pages().crossed(), 7);
  EXPECT_EQ(move(guest, "b1").pages().crossed(), 0);
}

TEST_F(Staging, SharesNothingOfAnIsolatedTenant) {
  stage(cluster_.boot("a1", kContent, "bank"), "b1");
  EXPECT_EQ(move(cluster_.boot("a1", kContent), "b1").pages().crossed(), kPages);
  EXPECT_EQ(stage(cluster_.boot("a1", kContent, "clinic"), "b1").pages().crossed(), kPages);
  EXPECT_EQ(move(cluster_.boot("a1", kContent, "bank"), "b2").pages().crossed(), 0);
}

// Each of the bank's frames has pages of both guests, so none can simply be dropped.
TEST_F(Staging, ErasesThePagesThatOnlyAWithdrawnGuestHas) {
  std::string mixed;
  for (size_t i = 0; i < kPages; ++i) mixed += pages_from(1 + i, 1) + pages_from(1000 + i, 1);
  ScriptedGuest& bank = cluster_.boot("a1", mixed);
  ScriptedGuest& neighbour = cluster_.boot("a1", kContent);
  stage(bank, "b1");
  stage(neighbour, "b1");
  neighbour.on("a1").write(0, pages_from(5000, 7));  // for one round
  stage(neighbour, "b1");
  neighbour.on("a1").write(0, pages_from(1, 7));
  const proto::StagedOnHost left = cluster_.review_staged("b1", &bank);
  ASSERT_EQ(left.guests_size(), 1);
  EXPECT_EQ(left.guests(0).owner().guest(), neighbour.name);
  EXPECT_TRUE(left.guests(0).is_whole());
  const size_t half = kPages / 2;
  EXPECT_EQ(move(cluster_.boot("a1", pages_from(1000, half)), "b1").pages().crossed(), half);
  EXPECT_EQ(move(cluster_.boot("a1", pages_from(1000 + half, half)), "b2").pages().crossed(), half);
  const proto::MoveStats stats = move(neighbour, "b1");
  EXPECT_EQ(stats.pages().crossed(), 0);
  EXPECT_FALSE(stats.saw_failure());
}

TEST_F(Staging, ListsAGuestAsLostOnceItsLogHasGone) {
  stage(cluster_.boot("a1", kContent), "b1");
  EXPECT_TRUE(cluster_.review_staged("b1").guests().at(0).is_whole());
  for (const Path& log : cluster_.logs_on("b1")) remove(log);
  EXPECT_FALSE(cluster_.review_staged("b1").guests().at(0).is_whole());
}

// The limit holds under two rounds. The guest then gets its first pages back.
TEST_F(Staging, StopsAtItsShareOfMemoryAndKeepsWhatItHas) {
  cluster_.max_staging_memory = 28 * kKiB;
  cluster_.start_host("b4");
  cluster_.await_hosts();
  ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b4");
  StagePass pass;
  for (const int first : {1000, 2000}) {
    guest.on("a1").write(0, pages_from(first, kPages));
    pass = cluster_.stage(guest, "b4");
  }
  EXPECT_EQ(pass.outcome(), StagePass::NO_DISK);
  EXPECT_THAT(pass.reason(), HasSubstr("daemon_memory"));
  guest.on("a1").write(0, kContent);
  EXPECT_EQ(move(guest, "b4").pages().crossed(), 0);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(Staging, StopsAtItsShareOfTheDiskAndKeepsWhatItHas) {
  cluster_.max_staged_bytes = 4 * kMiB;
  cluster_.start_host("b4");
  cluster_.await_hosts();
  ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b4");
  StagePass pass;
  for (const int first : {1000, 2000, 3000}) {
    guest.on("a1").write(0, pages_from(first, kPages));
    pass = cluster_.stage(guest, "b4");
  }
  EXPECT_THAT(pass.reason(), HasSubstr("staging_disk"));
  guest.on("a1").write(0, kContent);
  EXPECT_EQ(move(guest, "b4").pages().crossed(), 0);
  cluster_.ledger.hosts.erase("a1");  // so the count has only the rack's own records
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(Staging, StopsForANeighbourThatHasNoMemoryToIndexMore) {
  cluster_.max_staging_memory = kKiB;
  cluster_.start_host("b4");
  cluster_.await_hosts();
  stage(cluster_.boot("a1", kContent), "b1");
  const StagePass pass = cluster_.stage(cluster_.boot("a1", pages_from(1000, kPages)), "b1");
  EXPECT_EQ(pass.outcome(), StagePass::NO_DISK);
  EXPECT_THAT(pass.reason(), HasSubstr("b4: daemon_memory"));
}

TEST_F(Staging, StopsAtASourceThatHasNoMemoryToRecordMore) {
  cluster_.max_staging_memory = kKiB;
  cluster_.start_host("a2");
  cluster_.await_hosts();
  stage(cluster_.boot("a2", kContent), "b1");
  const StagePass pass = cluster_.stage(cluster_.boot("a2", pages_from(1000, kPages)), "b1");
  EXPECT_EQ(pass.outcome(), StagePass::NO_DISK);
  EXPECT_THAT(pass.reason(), HasSubstr("a2: daemon_memory"));
}

TEST_F(Staging, RefusesAGuestWhoseListOfPagesAloneDoesNotFit) {
  cluster_.max_staging_memory = kKiB;
  cluster_.start_host("b4");
  cluster_.await_hosts();
  EXPECT_EQ(cluster_.stage(cluster_.boot("a1", kContent), "b4").outcome(), StagePass::NO_DISK);
  EXPECT_EQ(cluster_.review_staged("b4").guests_size(), 0);
}

// The guest's last pages are nearly its first ones. The cap keeps the offers short.
TEST_F(Staging, CompressesAgainstPagesThatItHasStaged) {
  cluster_.cap_bits_per_second = 40'000'000;
  const std::string first = pages_from(1, 100);
  ScriptedGuest& guest =
      cluster_.boot("a1", first + pages_from(1000, 400) + first.substr(7) + "1234567");
  const auto own = stage(guest, "b1").pages();
  EXPECT_LT(own.page_bytes(), 550 * kPageSize);
  EXPECT_EQ(own.lacked_bases(), 0);
  stage(cluster_.boot("a1", code_from(2000, 100, 1)), "b1");
  const auto pages = stage(cluster_.boot("a1", code_from(2000, 100, 2)), "b2").pages();
  EXPECT_EQ(pages.shared_bases(), 100);
  EXPECT_EQ(pages.lacked_bases(), 0);
}

TEST_F(Staging, IsEncryptedAndIsErasedWithItsGang) {
  stage(cluster_.boot("a1", kContent), "b1");
  std::string disk;
  for (const Path& log : cluster_.logs_on("b1")) disk += read_file(log);
  EXPECT_GT(disk.size(), kContent.size());
  EXPECT_EQ(disk.find(kContent.substr(5000, 32)), std::string::npos);
  cluster_.close_gang();
  cluster_.poke("b1");
  run_until([&] { return cluster_.logs_on("b1").empty(); });
}

TEST_F(Staging, ThatIsDamagedCostsResendsWhichAreCountedWithTheirCause) {
  ScriptedGuest& at_home = cluster_.boot("a1", kContent);
  ScriptedGuest& elsewhere = cluster_.boot("a1", pages_from(1000, kPages));
  stage(cluster_.boot("a1", kContent + pages_from(1000, kPages)), "b1");
  const auto size = [](const Path& log) { return file_size(log); };
  SmallCluster::damage(std::ranges::max(cluster_.logs_on("b1"), {}, size));
  EXPECT_TRUE(move(elsewhere, "b3").saw_failure());
  EXPECT_TRUE(move(at_home, "b1").saw_failure());
  EXPECT_THAT(cluster_.resends_by_cause('b').resent(),
              testing::ElementsAre(testing::Pair(HasSubstr("staged copy"), 2 * kPages)));
}

TEST_F(Staging, TakesWhatFitsAndTheMoveBringsTheRest) {
  cluster_.cap_bits_per_second = 100'000'000;
  cluster_.max_staged_bytes = 4 * kMiB;
  cluster_.start_host("b4");
  cluster_.await_hosts();
  ScriptedGuest& guest = cluster_.boot("a1", pages_from(1, 1500));
  const StagePass pass = cluster_.stage(guest, "b4");
  EXPECT_EQ(pass.outcome(), StagePass::NO_DISK);
  EXPECT_THAT(pass.reason(), HasSubstr("staging_disk"));
  EXPECT_GT(pass.staged_pages(), 0);
  EXPECT_LE(pass.staged_pages(), 1024);
  EXPECT_EQ(move(guest, "b4").pages().crossed(), 1500 - pass.staged_pages());
  EXPECT_EQ(cluster_.arrivals('b'), 1500);
}

// At this cap the pass would take a minute.
TEST_F(Staging, ThatIsStoppedLosesNoPageOnItsWay) {
  cluster_.cap_bits_per_second = 2'000'000;
  ScriptedGuest& guest = cluster_.boot("a1", pages_from(1, 4000));
  const proto::MoveOrder order = cluster_.order_pass(guest, "b1");
  run_until([&] { return cluster_.arrivals('b') > 0; });
  const StagePass pass = cluster_.end_of(order, /*stop=*/true);
  EXPECT_EQ(pass.outcome(), StagePass::STOPPED);
  EXPECT_EQ(pass.pages().crossed(), cluster_.arrivals('b'));
  cluster_.cap_bits_per_second = 10'000'000'000;
  cluster_.await_hosts();
  move(guest, "b1");
  EXPECT_EQ(cluster_.arrivals('b'), 4000);
}

TEST_F(Staging, LeavesItsDrainItsOwnSettingsAtBothEnds) {
  ScriptedGuest& guest = cluster_.boot("a1", kContent);
  guest.has_second_mapping = false;
  stage(guest, "b1");
  cluster_.gang.set_verify_full(true);
  const auto pause = move(guest, "b1").pause();
  EXPECT_THAT(pause.source().ShortDebugString(), HasSubstr("--verify full"));
  EXPECT_THAT(pause.destination().ShortDebugString(), HasSubstr("--verify full"));
}

TEST_F(Staging, IsRefusedFromAHostThatTheLedgerDoesNotName) {
  const ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b1");
  const auto connection =
      result_of(cluster_.add_bare_host("a2").dial("b1", cluster_.ledger.hosts.at("b1").address()));
  proto::BeginStage begin;
  begin.set_gang(cluster_.gang.id());
  begin.set_guest(guest.name);
  EXPECT_THAT([&] { result_of(connection->call<proto::Done>(begin)); },
              testing::ThrowsMessage<Error>(HasSubstr("no such staging from a2")));
}

TEST_F(Staging, IsNoWorkOfAnotherDrain) {
  stage(cluster_.boot("a1", kContent), "b1");
  const auto host =
      result_of(cluster_.add_bare_host("b9").dial("b1", cluster_.ledger.hosts.at("b1").address()));
  proto::AskLastWorkOnHost question;
  question.mutable_only()->add_gangs("another");
  EXPECT_FALSE(result_of(host->call<proto::LastWork>(question)).has_ms_ago());
  question.mutable_only()->add_gangs(cluster_.gang.id());
  EXPECT_TRUE(result_of(host->call<proto::LastWork>(question)).has_ms_ago());
}

// The test plays z1, which is a source and its rack's leader.
TEST_F(Staging, ItsCountDialsNoSourceWithoutAGrant) {
  stage(cluster_.boot("a1", kContent), "b1");
  net::Network& source = cluster_.add_bare_host("z1");
  cluster_.ledger.hosts["z1"].set_rack("z");
  cluster_.ledger.leaders["z"].mutable_record()->set_host("z1");
  cluster_.ledger.leaders["z"].mutable_record()->set_address(source.address());
  auto& asked = forever<std::vector<uint64_t>>();
  source.router().on<proto::AskGrant>(net::Allow::kHosts,
                                      [&asked](auto& ask, net::Call&) -> Task<proto::Grant> {
                                        proto::Grant grant;
                                        grant.set_bytes(asked.emplace_back(ask.bytes()));
                                        co_return grant;
                                      });
  cluster_.resends('b');
  EXPECT_EQ(asked.at(0), ledger::kHandshakeBytes);
}

TEST_F(Staging, TakesOnePassOverAGuestAtATime) {
  const ScriptedGuest& guest = cluster_.boot("a1", kContent);
  stage(guest, "b1");
  net::Network& source = cluster_.add_bare_host("a2");
  cluster_.ledger.staged.at(guest.name).set_source("a2");
  proto::BeginStage begin;
  begin.set_gang(cluster_.gang.id());
  begin.set_guest(guest.name);
  std::array<net::ConnectionPtr, 2> passes;
  for (net::ConnectionPtr& pass : passes) {
    pass = result_of(source.dial("b1", cluster_.ledger.hosts.at("b1").address()));
    result_of(pass->call<proto::Done>(begin));
  }
  run_until([&] { return !passes[0]->is_open(); });
  EXPECT_TRUE(passes[1]->is_open());
}

TEST(StillPages, LeavesOutWhatChangesBetweenItsLooksAndWhatIsKnownToBeHot) {
  struct Process : guest::InertVmm {
    MutableBytes bytes() const override { return content.span(); }
    const Buffer content = Buffer::copy_of(as_bytes(pages_from(1, 4) + zero_pages(1)));
  };
  auto process = std::make_unique<Process>();
  const MutableBytes memory = process->bytes();
  const auto local = std::make_shared<guest::LocalGuest>(proto::GuestDefinition(), InstanceId{1},
                                                         std::move(process), false);
  while (!local->tracker().is_hot(3)) local->tracker().count_write(3);
  agent::StillPages still(local);
  result_of(still.look([] { return true; }));
  ++page::page_at(memory, 1)[0];
  const std::vector<PageNumber> due = page::members_of(still.stale());
  EXPECT_THAT(result_of(still.rehash(due, Priority::kNormal)), testing::ElementsAre(0, 2));
  EXPECT_EQ(still.count_changed(), 2);
  EXPECT_EQ(still.count_nonzero(), 4);
}

}  // namespace
}  // namespace gangway

// Moves that meet a slow guest, a short pause, an administrator, a damaged disk or a lost store.
#include <fcntl.h>

#include <thread>

#include "ledger/rules/restarts.h"
#include "support/small_cluster.h"
#include "vault/vault.h"

namespace gangway {
namespace {

using proto::ChangeGuest;
using proto::MoveRecord;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kPages = 100;
const std::string kContent = pages_from(1, kPages);

class Faults : public testing::Test {
 protected:
  explicit Faults(bool scrubs = true) : cluster_({"a1", "b1", "b2", "b3"}, scrubs) {}

  // Moves a new guest, whose memory is then of no use to others.
  proto::PageCounts bring(const std::string& host, const std::string& content = kContent,
                          const std::string& isolated_tenant = "") {
    auto& guest = cluster_.boot("a1", content, isolated_tenant);
    const MoveRecord move = cluster_.move(guest, host);
    EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
    guest.on(host).write(0, std::string(content.size(), '\0'));
    return move.stats().pages();
  }

  SmallCluster cluster_;
};

// On a busy machine, a scrubber could repair the damage before a move meets it.
class UnscrubbedFaults : public Faults {
 protected:
  UnscrubbedFaults() : Faults(/*scrubs=*/false) {}
};

TEST_F(Faults, GuestWhoseRoundsAreSlowIsStillPaused) {
  auto& guest = cluster_.boot("a1", kContent);
  // The destination is ready long before each round ends.
  guest.cues.after_scan = [](int scan) {
    if (scan > 20) throw Error(Error::kFailed, "it goes round for ever");
    std::this_thread::sleep_for(400ms);
  };
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
}

TEST_F(Faults, OverrunIsBlamedOnThePauseEvenIfTheSourceIsSlowToSaySo) {
  cluster_.gang.set_max_pause_us(to_microseconds(10ms));
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.before_pause = [] { std::this_thread::sleep_for(20ms); };
  cluster_.ledger.before_change = [refusals = 3](const ChangeGuest& change) mutable {
    if (change.abort().abort_cause() == MoveRecord::PAUSE && refusals-- > 0) {
      throw Error(Error::kUnknown, "away");
    }
  };
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(move.abort_cause(), MoveRecord::PAUSE) << move.reason();
  EXPECT_EQ(move.stats().pages().lost_in_flight(), 0);
}

TEST_F(Faults, NoGuestIsPausedWhileTheLedgerIsAwayAndTheMoveCanBeCancelled) {
  auto& guest = cluster_.boot("a1", kContent);
  int refusals = 0;
  cluster_.ledger.before_change = [&](const ChangeGuest&) {
    if (cluster_.arrivals('b') > 0) throw Error(Error::kUnknown, "away {}", ++refusals);
  };
  const proto::MoveOrder order = cluster_.order(guest, "b1");
  run_until([&] { return refusals > 10; });
  cluster_.ledger.write(guest.name,
                        ledger::abort_move(cluster_.ledger.guests[guest.name], order.id(),
                                           MoveRecord::CANCELLED, "enough", 0));
  cluster_.ledger.before_change = {};
  cluster_.poke("a1", guest.name);
  EXPECT_EQ(cluster_.outcome(guest, order).abort_cause(), MoveRecord::CANCELLED);
  EXPECT_EQ(guest.on("a1").pauses, 0);
}

TEST_F(Faults, SourceLearnsOfAnAbortThoughItsFirstQuestionFails) {
  cluster_.cap_bits_per_second = 400'000;  // so the move would not ask by itself for minutes
  auto& guest = cluster_.boot("a1", pages_from(1, 4000));
  const proto::MoveOrder order = cluster_.order(guest, "b1");
  run_until([&] { return cluster_.arrivals('b') > 0; });
  cluster_.ledger.unheard = {"b1"};  // or it might learn of the abort first, and tell the source
  cluster_.ledger.write(guest.name,
                        ledger::abort_move(cluster_.ledger.guests[guest.name], order.id(),
                                           MoveRecord::CANCELLED, "enough", 0));
  bool has_failed = false;
  cluster_.ledger.before_change = [&](const ChangeGuest&) {
    if (!std::exchange(has_failed, true)) throw Error(Error::kInvalid, "not now");
  };
  cluster_.poke("a1", guest.name);
  run_until([&] { return cluster_.log().find("another host has decided") != std::string::npos; });
  cluster_.ledger.unheard.clear();
  cluster_.cap_bits_per_second *= 1000;
  EXPECT_EQ(cluster_.outcome(guest, order).abort_cause(), MoveRecord::CANCELLED);
  EXPECT_TRUE(has_failed);
}

TEST_F(Faults, SourceStaysPausedUntilItKnowsTheOutcome) {
  auto& guest = cluster_.boot("a1", kContent);
  int refusals = 0;
  std::atomic<bool> finalized = false;
  guest.cues.on_load = [&] {
    finalized = true;
    throw Error(Error::kFailed, "it would not load");
  };
  cluster_.ledger.before_change = [&](const ChangeGuest&) {
    if (finalized) throw Error(Error::kUnknown, "away {}", ++refusals);
  };
  const proto::MoveOrder order = cluster_.order(guest, "b1");
  run_until([&] { return refusals > 10; });
  EXPECT_FALSE(guest.runs_on("a1"));
  EXPECT_FALSE(guest.runs_on("b1"));
  finalized = false;
  EXPECT_EQ(cluster_.outcome(guest, order).outcome(), MoveRecord::ABORTED);
}

TEST_F(Faults, OrderThatTheLedgerRefusesDoesNotHoldTheGuest) {
  auto& guest = cluster_.boot("a1", kContent);
  bool refused = false;
  cluster_.ledger.before_change = [&](const ChangeGuest& change) {
    refused |= change.has_open();
    if (change.has_open()) throw Error(Error::kInvalid, "malformed");
  };
  cluster_.order(guest, "b1");
  run_until([&] { return refused; });
  cluster_.ledger.write(guest.name, ledger::begin_delete(cluster_.ledger.guests[guest.name], 0));
  cluster_.poke("a1", guest.name);
  run_until([&] { return !cluster_.ledger.guests.contains(guest.name); });
}

TEST_F(Faults, CommitThatTheLedgerRefusesAbortsTheMove) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.ledger.before_change = [&](const ChangeGuest& change) {
    if (change.has_hand_over()) throw Error(Error::kInvalid, "malformed");
  };
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_THAT(move.reason(), HasSubstr("malformed"));
}

TEST_F(Faults, StoreThatForgetsAGuestDuringPreCopyDoesNotEndIt) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.ledger.before_change = [&](const ChangeGuest&) {
    if (cluster_.arrivals('b') > 0) cluster_.ledger.guests.clear();
  };
  cluster_.order(guest, "b1");
  run_until([&] { return cluster_.log().find("aborted: ") != std::string::npos; });
  run_until([&] { return guest.on("b1").state == ScriptedCopy::State::kDestroyed; });
  result_of(sleep(200ms));
  EXPECT_TRUE(guest.runs_on("a1"));
}

TEST_F(Faults, SourceStaysPausedWhileTheStoreHasForgottenAHandover) {
  auto& guest = cluster_.boot("a1", kContent);
  std::optional<proto::GuestRecord> forgotten;
  cluster_.ledger.before_change = [&](const ChangeGuest& change) {
    if (!change.has_hand_over() || forgotten) return;
    forgotten = cluster_.ledger.guests.extract(guest.name).mapped();
  };
  const proto::MoveOrder order = cluster_.order(guest, "b1");
  run_until([&] { return cluster_.log().find("stays paused here") != std::string::npos; });
  run_until([&] { return guest.on("b1").state == ScriptedCopy::State::kDestroyed; });
  EXPECT_FALSE(guest.runs_on("a1"));

  cluster_.ledger.guests[guest.name] = forgotten.value_or(proto::GuestRecord());
  EXPECT_EQ(cluster_.outcome(guest, order).outcome(), MoveRecord::ABORTED);
}

TEST_F(Faults, SourceEndsAGuestThatWasDeletedBeforeItHeardOfTheCommit) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.ledger.before_change = [&](const ChangeGuest& change) {
    if (!change.has_abort() || cluster_.ledger.guests.empty()) return;
    cluster_.ledger.write(guest.name, ledger::begin_delete(cluster_.ledger.guests[guest.name], 0));
    cluster_.ledger.guests.clear();
  };
  cluster_.order(guest, "b1");
  run_until([&] { return guest.on("a1").state == ScriptedCopy::State::kDestroyed; });
}

TEST_F(Faults, CopyThatOutlastsItsGuestIsEndedOnlyIfTheStoreRemembersItsLastMove) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.on_load = [] { throw Error(Error::kFailed, "no such device"); };
  const MoveRecord move = cluster_.move(guest, "b1");
  cluster_.ledger.guests.clear();
  cluster_.ledger.moves.clear();
  cluster_.poke("a1", guest.name);
  run_until([&] { return cluster_.log().find("leaving it as it is") != std::string::npos; });
  EXPECT_TRUE(guest.runs_on("a1"));

  cluster_.ledger.moves[move.id()] = move;
  cluster_.poke("a1", guest.name);
  run_until([&] { return guest.on("a1").state == ScriptedCopy::State::kDestroyed; });
}

TEST_F(Faults, NamesOfDifferentTenantsDoNotPassForDamageOrResends) {
  cluster_.gang.set_fingerprint_bytes(2);
  for (const std::string tenant : {"bank", "clinic"}) bring("b1", pages_from(1, 1000), tenant);
  EXPECT_EQ(bring("b3", pages_from(1, 1000), "bank").crossed(), 0);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(Faults, HolderWithADamagedDiskIsReplacedByItsMirror) {
  bring("b1");
  cluster_.damage_vault("b1");
  EXPECT_EQ(bring("b3").crossed(), 0);
}

TEST_F(UnscrubbedFaults, MirrorServesAnIsolatedTenantsPagesToo) {
  bring("b1", kContent, "bank");
  cluster_.damage_vault("b1");
  EXPECT_EQ(bring("b3", kContent, "bank").crossed(), 0);
}

TEST_F(UnscrubbedFaults, MirrorReadsItsOwnCopyWhenTheHolderHasNone) {
  bring("b1");
  cluster_.damage_vault("b1");
  EXPECT_EQ(bring("b2").found_on_host(), kPages);
}

TEST_F(Faults, HostWithADamagedDiskGetsItsOwnPagesBackFromItsMirror) {
  bring("b1");
  cluster_.damage_vault("b1");
  EXPECT_EQ(bring("b1").crossed(), 0);
}

TEST_F(Faults, ImageDoesNotUseAFrameThatWasFoundDamaged) {
  bring("b1");
  const Path mirrored = cluster_.logs_on("b2").at(0);
  bring("b2");
  for (const Path& log : cluster_.logs_on("b2")) {
    if (log != mirrored) SmallCluster::damage(log);
  }
  EXPECT_EQ(bring("b2").found_on_host(), kPages);
}

TEST_F(Faults, PageWhoseCopiesAreAllDamagedIsResentAndCounted) {
  bring("b1");
  cluster_.damage_vault("b1");
  cluster_.damage_vault("b2");
  EXPECT_EQ(bring("b3").crossed(), kPages);
  EXPECT_EQ(cluster_.resends('b'), kPages);
}

TEST_F(Faults, ResendIsCountedThoughTheRackHasLostAllRecordOfTheFirstCrossing) {
  bring("b1");
  const proto::Gang gang = cluster_.gang;
  for (const std::string host : {"b1", "b2"}) {
    for (const Path& log : cluster_.logs_on(host)) std::filesystem::resize_file(log, 0);
  }
  cluster_.close_gang();  // so the hosts forget what they had in memory
  cluster_.gang = gang;
  EXPECT_EQ(bring("b3").crossed(), kPages);
  EXPECT_EQ(cluster_.resends('b'), kPages);
  run_until([&] { return cluster_.ledger.guests["guest-1"].image().hosts_size() == 2; });
}

TEST_F(Faults, PatchOutlivesItsGuestsImageAndDamageToOneCopyOfItsBase) {
  auto& guest = cluster_.boot("a1", kContent);
  guest.cues.before_pause = [&] {
    for (PageNumber page = 0; page < kPages; ++page) guest.on("a1").write(page, "patched");
  };
  EXPECT_EQ(cluster_.move(guest, "b1").stats().pages().crossed_as_delta(), kPages);
  guest.on("b1").write(0, zero_pages(kPages));
  cluster_.ledger.write(guest.name, ledger::prune_image(cluster_.ledger.guests[guest.name], 0));
  for (const std::string host : {"b1", "b2"}) cluster_.poke(host);
  const File log = File::open(cluster_.logs_on("b1").at(0), O_WRONLY);
  log.write_at(40, as_bytes("damage"));
  for (const std::string host : {"b3", "b1"}) {
    EXPECT_EQ(bring(host, guest.memory_at_pause()).crossed(), 0);
  }
}

TEST_F(Faults, PatchesGoOnTheRightBasesAmongNamesakes) {
  constexpr size_t kMany = 2000;  // about 30 pairs of them share a name
  cluster_.gang.set_fingerprint_bytes(2);
  for (const std::string host : {"b1", "b1", "b2"}) {
    auto& guest = cluster_.boot("a1", pages_from(1, kMany));
    guest.cues.before_pause = [&] {
      for (PageNumber page = 0; page < kMany; ++page) guest.on("a1").write(page, host);
    };
    const MoveRecord move = cluster_.move(guest, host);
    EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
    guest.on(host).write(0, zero_pages(kMany));
  }
}

TEST_F(Faults, DamagedImageIsRepairedFromItsMirrorAndReclaimedOncePruned) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.move(guest, "b1");
  cluster_.close_gang();
  cluster_.damage_vault("b1");
  cluster_.poke("b1");
  const Path log = cluster_.logs_on("b1").at(0);
  run_until([&] { return read_file(log).find("damage") == std::string::npos; });
  EXPECT_THAT(differing_pages(cluster_.read_image(guest, "b1"), kContent), IsEmpty());

  cluster_.ledger.write(guest.name, ledger::prune_image(cluster_.ledger.guests[guest.name], 0));
  for (const std::string host : {"b1", "b2"}) {
    cluster_.poke(host);
    run_until([&] { return cluster_.logs_on(host).empty(); });
  }
}

TEST_F(Faults, GuestThatDiedIsRestoredOnAHostWithoutItsImage) {
  auto& guest = cluster_.boot("a1", kContent + zero_pages(3));
  cluster_.move(guest, "b1");
  guest.on("b1").state = ScriptedCopy::State::kDestroyed;
  cluster_.poke("b1", guest.name);
  const proto::GuestRecord& record = cluster_.ledger.guests[guest.name];
  run_until([&] { return record.state() == proto::GuestRecord::STOPPED; });

  cluster_.damage_vault("b1");
  cluster_.ledger.write(guest.name, ledger::recover(record, cluster_.ledger.hosts["b3"],
                                                    random_id(), ledger::Start::kRestore, 0));
  cluster_.poke("b3", guest.name);
  run_until([&] { return guest.runs_on("b3"); });
  EXPECT_THAT(cluster_.log(), HasSubstr("restoring"));
}

TEST_F(Faults, GuestIsRestoredThoughItsFirstHolderForgesFrames) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.move(guest, "b1");
  guest.on("b1").state = ScriptedCopy::State::kDestroyed;
  cluster_.poke("b1", guest.name);
  const proto::GuestRecord& record = cluster_.ledger.guests[guest.name];
  run_until([&] { return record.state() == proto::GuestRecord::STOPPED; });

  vault::Vault hostile(cluster_.logs_on("b1").at(0).parent_path());
  const auto log = hostile.find(record.image());
  result_of(log->list([&](vault::Extent extent, const vault::Frame::Label& label) {
    if (label.kind != vault::Kind::kPages) return;
    // Short of its blocks by more than its label takes, and not a frame of zstd.
    const std::string junk(extent.size() - 3000, 'x');
    log->put(extent, vault::Frame::make(log->key(), label, as_bytes(junk),
                                        label.fingerprints.size() * kPageSize));
  }));
  result_of(log->sync());
  cluster_.ledger.write(guest.name, ledger::recover(record, cluster_.ledger.hosts["b3"],
                                                    random_id(), ledger::Start::kRestore, 0));
  cluster_.poke("b3", guest.name);
  run_until([&] { return record.state() != proto::GuestRecord::RESTORING; });
  ASSERT_EQ(record.state(), proto::GuestRecord::RUNNING) << record.last_error();
  EXPECT_THAT(cluster_.log(), HasSubstr("the replica of an image on b1 is of no use"));
}

TEST_F(Faults, HostThatIsNamedForAnImageWhichItNeverSawGetsIt) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.move(guest, "b1");
  // As if b3 had mirrored it, and come back with an old disk before the commit landed.
  cluster_.ledger.guests[guest.name].mutable_image()->set_hosts(1, "b3");
  const size_t logged = cluster_.log().size();
  cluster_.poke("b3");
  // Each host that copies the image logs that line, also one that had fallen behind as its mirror.
  run_until([&] {
    return !cluster_.logs_on("b3").empty() &&
           cluster_.log().find("frames of an image here", logged) != std::string::npos;
  });
  EXPECT_EQ(cluster_.read_image(guest, "b3"), kContent);
}

TEST_F(Faults, ImageThatChangesHandsDuringARestoreIsNotLost) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.move(guest, "b1");
  guest.on("b1").state = ScriptedCopy::State::kDestroyed;
  // Until one try has failed, each answer names other holders, which have nothing.
  cluster_.ledger.alter_assignments = [&,
                                       answers = 0](proto::HostAssignments& assignments) mutable {
    if (cluster_.log().find("moved to other holders") != std::string::npos) return;
    for (proto::GuestRecord& listed : *assignments.mutable_guests()) {
      listed.mutable_image()->clear_hosts();
      listed.mutable_image()->add_hosts(fmt::format("gone-{}", ++answers));
    }
  };
  const proto::GuestRecord& record = cluster_.ledger.guests[guest.name];
  cluster_.ledger.write(guest.name, ledger::recover(record, cluster_.ledger.hosts["b3"],
                                                    random_id(), ledger::Start::kRestore, 0));
  cluster_.poke("b3", guest.name);
  run_until([&] { return record.state() != proto::GuestRecord::RESTORING; });
  ASSERT_EQ(record.state(), proto::GuestRecord::RUNNING) << record.last_error();
  EXPECT_THAT(cluster_.log(), HasSubstr("moved to other holders"));
}

TEST_F(Faults, GuestWhoseProcessDiesAsItIsRestoredIsStartedAgain) {
  auto& guest = cluster_.boot("a1", kContent);
  cluster_.move(guest, "b1");
  guest.on("b1").state = ScriptedCopy::State::kDestroyed;
  guest.cues.on_load = [deaths = 2]() mutable {
    if (deaths-- > 0) throw Error(Error::kFailed, "its process died");
  };
  const proto::GuestRecord& record = cluster_.ledger.guests[guest.name];
  cluster_.ledger.write(guest.name, ledger::recover(record, cluster_.ledger.hosts["b2"],
                                                    random_id(), ledger::Start::kRestore, 0));
  cluster_.poke("b2", guest.name);
  run_until([&] { return record.state() != proto::GuestRecord::RESTORING; });
  ASSERT_EQ(record.state(), proto::GuestRecord::RUNNING) << record.last_error();
  run_until([&] { return guest.runs_on("b2"); });
}

}  // namespace
}  // namespace gangway

// Single changes between a handover and its commit. tests/unit/move explores their interleavings.
#include "ledger/rules/uncommitted.h"
#include "ledger/rules/restarts.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/error.h"
#include "ledger/rules/handover.h"

namespace gangway::ledger {
namespace {

using proto::GuestRecord;
using proto::MoveRecord;
using testing::ElementsAre;

constexpr uint64_t kOldLog = 6;
constexpr uint64_t kNewLog = 7;
constexpr const char* kChecked = "checked { id: 2 check: CHECKED }";
constexpr const char* kSynced = "synced { id: 2 boot_id: 'boot' hosts: ['b', 'm'] }";

// The guest has been handed over from a to b, whose mirror is m. Its last image is on a and k.
class Uncommitted : public testing::Test {
 protected:
  Uncommitted() {
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        "owner: 'a' boot_id: 'boot' epoch: 3 instance: 1 image { log: 6 hosts: ['a', 'k'] } "
        "move { id: 2 gang: 'd' destination: 'b' }",
        &guest_));
    by("b",
       "hand_over { id: 2 boot_id: 'boot' image { log: 7 wanted: ['b', 'm'] restorable: true } }");
  }

  // Both return the outcome that is written, if any.
  MoveRecord::Outcome write(const Effect& effect) {
    guest_ = effect.guest.value_or(guest_);
    return effect.move ? effect.move->outcome() : MoveRecord::UNKNOWN;
  }
  MoveRecord::Outcome by(const std::string& caller, const std::string& text,
                         const std::string& boot_id = "boot") {
    proto::ChangeGuest change;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &change));
    return write(apply(guest_, change,
                       {.caller = caller, .caller_boot_id = boot_id, .drain_running = true}));
  }

  GuestRecord guest_;
};

TEST_F(Uncommitted, AnEmulatedGuestsMoveWaitsUntilItIsKnownToRunOrToBeLost) {
  by("a", kChecked);
  EXPECT_EQ(write(end_first_sync(guest_, {"b", "m"}, 0)), MoveRecord::UNKNOWN);
  const GuestRecord saved = guest_;
  EXPECT_EQ(by("b", "synced { id: 2 boot_id: 'boot' held_us: 7 }"), MoveRecord::COMMITTED);
  EXPECT_EQ(write(end_wait_for_resume(saved, 0)), MoveRecord::COMMITTED);
}

TEST(Namesakes, ASourceTakesTheRecordOfAnotherGuestForNone) {
  Handover handover({"a", "boot"}, "web", MoveId{2}, InstanceId{1});
  handover.set_life(1);
  GuestRecord record;
  record.set_first_instance(1);
  EXPECT_FALSE(is_about_namesake(handover.request(), record));
  record.set_first_instance(9);
  EXPECT_TRUE(is_about_namesake(handover.request(), record));
}

TEST_F(Uncommitted, CommitsOnlyWithBothTheSyncAndTheCheck) {
  const GuestRecord handed_over = guest_;
  EXPECT_EQ(by("a", kChecked), MoveRecord::UNKNOWN);
  EXPECT_EQ(by("b", kSynced), MoveRecord::COMMITTED);
  guest_ = handed_over;
  EXPECT_EQ(by("b", kSynced), MoveRecord::UNKNOWN);
  EXPECT_EQ(committed_image(guest_)->log(), kOldLog);
  EXPECT_THAT(hosts_named_by(guest_), ElementsAre("a", "b", "k", "m"));
  EXPECT_EQ(by("a", kChecked), MoveRecord::COMMITTED);
  EXPECT_EQ(committed_image(guest_)->log(), kNewLog);
  EXPECT_THAT(hosts_named_by(guest_), ElementsAre("b", "m"));
}

// The same for a libvirt domain.
class ArrivingDomain : public Uncommitted {
 protected:
  ArrivingDomain() {
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        "definition { libvirt {} } owner: 'a' boot_id: 'boot' instance: 1 first_instance: 1 "
        "move { id: 2 gang: 'd' destination: 'b' }",
        &guest_));
    by("b", "hand_over { id: 2 boot_id: 'boot' image { log: 7 wanted: ['b', 'm'] } }");
  }

  Effect report(proto::ChangeGuest::Report::What what, const std::string& boot_id = "boot") {
    return apply(guest_, arrival_request({"b", boot_id}, "", InstanceId{2}, what, 30s),
                 {.caller = "b"});
  }
};

using Report = proto::ChangeGuest::Report;

TEST_F(ArrivingDomain, TheCommitAndThePauseWaitForTheDestinationsReport) {
  by("a", "checked { id: 2 check: CHECKED stats { pause_us: 400 pause { root_sent_us: 100 } } }");
  EXPECT_EQ(by("b", kSynced), MoveRecord::UNKNOWN);
  EXPECT_TRUE(report(Report::RESUMED, "another boot").empty());
  const Effect effect = report(Report::RESUMED);
  EXPECT_EQ(effect.move->outcome(), MoveRecord::COMMITTED);
  EXPECT_EQ(effect.move->stats().pause_us(), 30'000'100);
}

TEST_F(ArrivingDomain, ASourceThatHearsLateDoesNotLengthenThePause) {
  by("a",
     "checked { id: 2 check: CHECKED stats { pause_us: 99000000 pause { root_sent_us: 100 } } }");
  EXPECT_EQ(report(Report::RESUMED).move->stats().pause_us(), 30'000'100);
}

TEST_F(ArrivingDomain, ItGoesBackOnlyInTheSameBootAndBeforeItHasRun) {
  EXPECT_EQ(report(Report::NEVER_RAN).guest->owner(), "a");
  EXPECT_EQ(report(Report::NEVER_RAN).move->abort_cause(), MoveRecord::HANDOVER_UNDONE);
  EXPECT_TRUE(report(Report::NEVER_RAN, "another boot").empty());
  write(report(Report::RESUMED));
  EXPECT_TRUE(report(Report::NEVER_RAN).empty());
  EXPECT_TRUE(report(Report::DIED_ON_ARRIVAL).empty());
}

TEST_F(ArrivingDomain, TheSourceKeepsItsCopyAndItsDefinitionUntilThen) {
  EXPECT_TRUE(prune_image(guest_, 0).empty());
  EXPECT_EQ(by("b", "image_lost { id: 2 boot_id: 'boot' }"), MoveRecord::UNKNOWN);
}

TEST_F(Uncommitted, ACopyThatWasNotSyncedIsMadeByRepair) {
  by("a", kChecked);
  EXPECT_EQ(by("b", "synced { id: 2 boot_id: 'boot' hosts: ['b', 'stranger'] }"),
            MoveRecord::UNKNOWN);
  EXPECT_THAT(guest_.image().wanted(), ElementsAre("m"));
  EXPECT_EQ(by("b", kSynced), MoveRecord::UNKNOWN) << "the copy may have been given up since";
  EXPECT_EQ(by("m", "replica_status { log: 7 held: true boot_id: 'boot' }"), MoveRecord::COMMITTED);
}

TEST_F(Uncommitted, NeitherEndSpeaksForTheOtherOrForAnEarlierBoot) {
  EXPECT_THROW(by("b", kChecked), Error);
  EXPECT_THROW(by("a", kSynced), Error);
  EXPECT_THROW(by("m", "image_lost { id: 2 boot_id: 'boot' }"), Error);
  by("b", kSynced, "next boot");
  EXPECT_FALSE(is_saved(guest_));
}

TEST_F(Uncommitted, NoOtherMoveOpens) {
  by("b", "open { id: 3 instance: 2 destination: 'c' }");
  EXPECT_FALSE(guest_.has_move());
}

TEST_F(Uncommitted, AGuestThatDiesCanReturnToItsPausedCopy) {
  EXPECT_EQ(by("b", "report { what: DIED instance: 2 }"), MoveRecord::UNKNOWN);
  EXPECT_EQ(by("b", "image_lost { id: 2 boot_id: 'boot' }"), MoveRecord::UNKNOWN);
  EXPECT_EQ(write(return_to_source(guest_, "it died", 0)), MoveRecord::ABORTED);
  EXPECT_EQ(guest_.owner(), "a");
  EXPECT_EQ(guest_.instance(), 1);
  EXPECT_EQ(guest_.epoch(), 5);
  EXPECT_EQ(guest_.state(), GuestRecord::RUNNING);
  EXPECT_EQ(guest_.image().log(), kOldLog);
}

TEST_F(Uncommitted, WhateverGivesUpTheNewImageAbortsTheMove) {
  const GuestRecord handed_over = guest_;
  EXPECT_EQ(by("b", "image_lost { id: 2 boot_id: 'boot' }"), MoveRecord::ABORTED);
  EXPECT_EQ(guest_.owner(), "b");
  EXPECT_EQ(guest_.image().log(), kOldLog);
  for (const Effect& effect :
       {begin_delete(handed_over, 0), prune_image(handed_over, 0), mark_failed(handed_over, "", 0),
        recover(handed_over, {}, 5, Start::kReboot, 0)}) {
    EXPECT_EQ(write(effect), MoveRecord::ABORTED);
    EXPECT_FALSE(guest_.has_uncommitted());
    EXPECT_NE(guest_.image().log(), kNewLog);
  }
}

TEST_F(Uncommitted, EachHostIsShownAndKeepsItsOwnImage) {
  const auto logs_shown_to = [&](const std::string& host) {
    proto::HostAssignments assignments;
    hide_others_images(*assignments.add_guests() = guest_, host);
    assignments = one_record_per_image(assignments);
    std::vector<uint64_t> logs;
    for (const GuestRecord& record : assignments.guests()) {
      if (record.has_image()) logs.push_back(record.image().log());
    }
    return logs;
  };
  EXPECT_THAT(logs_shown_to("a"), ElementsAre(kOldLog));
  EXPECT_THAT(logs_shown_to("m"), ElementsAre(kNewLog));
  by("k", "replica_status { log: 6 }");
  EXPECT_THAT(committed_image(guest_)->wanted(), ElementsAre("k"));
}

}  // namespace
}  // namespace gangway::ledger

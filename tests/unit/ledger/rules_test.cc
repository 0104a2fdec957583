// Single changes. tests/sim explores their interleavings.
#include "ledger/rules/guests.h"
#include "ledger/rules/restarts.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/error.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::ledger {
namespace {

using proto::GuestRecord;
using proto::MoveRecord;
using testing::ElementsAre;

template <typename Message>
Message parse(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

GuestRecord guest_with(const std::string& more) {
  return parse<GuestRecord>("owner: 'a' boot_id: 'boot' epoch: 3 instance: 1 " + more);
}
const GuestRecord& moving() {
  static const GuestRecord kGuest = guest_with("move { id: 2 gang: 'd' destination: 'b' }");
  return kGuest;
}

Effect by(const std::string& caller, const GuestRecord& guest, const std::string& change,
          bool drain_running = true) {
  return apply(guest, parse<proto::ChangeGuest>(change),
               {.caller = caller, .caller_boot_id = "boot", .drain_running = drain_running});
}

TEST(Rules, ARefusedOpenLeavesNothingBehind) {
  const std::string open = "open { id: 2 instance: 1 destination: 'b' }";
  EXPECT_TRUE(by("a", guest_with(""), open).guest->has_move());
  EXPECT_TRUE(by("a", guest_with(""), open, /*drain_running=*/false).empty());
  EXPECT_TRUE(by("a", guest_with("state: BOOTING"), open).empty());
  EXPECT_TRUE(by("a", moving(), open).empty());
}

TEST(Rules, ARedirectEndsOneMoveAndOpensTheNext) {
  const std::string open = "open { id: 3 instance: 1 gang: 'd' destination: 'c' replaces: 2 }";
  const Effect effect = by("a", moving(), open);
  EXPECT_EQ(effect.move->outcome(), MoveRecord::REDIRECTED);
  EXPECT_EQ(effect.move->successor(), 3);
  EXPECT_EQ(effect.guest->move().destination(), "c");
  EXPECT_TRUE(by("a", *effect.guest, open).empty());
  EXPECT_TRUE(by("b", *effect.guest, "hand_over { id: 2 boot_id: 'boot' }").empty());
  EXPECT_TRUE(by("b", *effect.guest, "abort { id: 2 }").empty());
  // The order lapses with the move that it was to replace.
  EXPECT_TRUE(by("a", guest_with(""), open).empty());
  EXPECT_TRUE(by("a", moving(), open, /*drain_running=*/false).empty());
  EXPECT_THROW(by("b", moving(), open), Error);
}

TEST(Rules, AHandoverChangesHandsAndEpoch) {
  const Effect effect =
      by("b", moving(), "hand_over { id: 2 boot_id: 'boot' image { log: 7 wanted: 'b' } }");
  EXPECT_EQ(effect.guest->owner(), "b");
  EXPECT_EQ(effect.guest->instance(), 2);
  EXPECT_EQ(effect.guest->epoch(), 4);
  EXPECT_EQ(effect.guest->image().log(), 7);
  EXPECT_EQ(effect.guest->uncommitted().move().source(), "a");
  EXPECT_FALSE(effect.move);
  EXPECT_TRUE(by("b", *effect.guest, "abort { id: 2 }").empty());
  EXPECT_TRUE(by("a", *effect.guest, "abort { id: 2 }").empty());
}

TEST(Rules, AHandoverFromAnEarlierBootAborts) {
  const Effect effect =
      by("b", moving(), "hand_over { id: 2 boot_id: 'earlier' image { wanted: 'b' } }");
  EXPECT_EQ(effect.move->outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(effect.guest->instance(), 1);
}

TEST(Rules, AbortingAnotherMoveLeavesATombstoneAndTheOpenOneAlone) {
  const Effect effect = by("a", moving(), "abort { id: 9 }");
  EXPECT_FALSE(effect.guest);
  EXPECT_EQ(effect.move->outcome(), MoveRecord::NEVER_OPENED);
}

TEST(Rules, WhateverEndsAnInstanceAbortsItsMove) {
  for (const Effect& effect :
       {by("a", moving(), "report { what: DIED instance: 1 }"),
        by("b", moving(), "report { what: DIED instance: 2 }"), begin_delete(moving(), 0),
        mark_failed(moving(), "no room", 0), recover(moving(), {}, 5, Start::kReboot, 0)}) {
    EXPECT_FALSE(effect.guest->has_move());
    EXPECT_EQ(effect.move->outcome(), MoveRecord::ABORTED);
  }
}

TEST(Rules, AGuestStartsOnlyInTheBootThatItWasGivenTo) {
  const GuestRecord booting = guest_with("state: BOOTING");
  EXPECT_TRUE(by("a", booting, "report { what: STARTED instance: 1 boot_id: 'next' }").empty());
  EXPECT_EQ(by("a", booting, "report { instance: 1 boot_id: 'boot' }").guest->state(),
            GuestRecord::RUNNING);
}

TEST(Rules, AGuestIsStartingUntilItsOwnerHasResumedIt) {
  const GuestRecord started =
      *by("a", guest_with("state: RESTORING"), "report { instance: 1 boot_id: 'boot' }").guest;
  EXPECT_EQ(started.starting(), GuestRecord::RESTORING);
  EXPECT_TRUE(by("a", started, "report { what: RESUMED instance: 2 }").empty());
  EXPECT_EQ(by("a", started, "report { what: RESUMED instance: 1 }").guest->starting(),
            GuestRecord::RUNNING);
}

TEST(Rules, KeepsTrackOfAnImagesCopies) {
  const GuestRecord guest = guest_with("image { log: 7 hosts: 'a' wanted: 'b' }");
  EXPECT_TRUE(
      by("b", guest, "replica_status { log: 7 held: true boot_id: 'before the wipe' }").empty());
  EXPECT_TRUE(by("b", guest, "replica_status { log: 6 held: true boot_id: 'boot' }").empty());
  EXPECT_THAT(
      by("b", guest, "replica_status { log: 7 held: true boot_id: 'boot' }").guest->image().hosts(),
      ElementsAre("a", "b"));
  EXPECT_THAT(by("a", guest, "replica_status { log: 7 }").guest->image().wanted(),
              ElementsAre("b", "a"));
  EXPECT_THAT(place_image(guest, {"c", "a"}).guest->image().wanted(), ElementsAre("c"));
  EXPECT_TRUE(place_image(guest, {"b", "a"}).empty());
  EXPECT_TRUE(place_image(guest, {"b", "c"}).empty());
  EXPECT_TRUE(prune_image(guest_with("state: RESTORING image {}"), 0).empty());
}

TEST(Rules, IgnoresALateReportOfACopyThatHasBeenGivenUpSince) {
  GuestRecord guest = guest_with("image { log: 7 hosts: 'a' wanted: 'b' }");
  for (const std::string other : {"c", "b"}) guest = *place_image(guest, {"a", other}).guest;
  EXPECT_TRUE(by("b", guest, "replica_status { log: 7 held: true boot_id: 'boot' }").empty());
  EXPECT_FALSE(
      by("b", guest, "replica_status { log: 7 held: true boot_id: 'boot' placement: 2 }").empty());
}

TEST(Rules, AnImagesKeyIsToldOnlyToItsHoldersAndToAnOwnerThatRestoresIt) {
  const auto is_told = [](const std::string& host, bool restoring = true) {
    proto::GuestRecord guest;
    if (restoring) guest.set_state(proto::GuestRecord::RESTORING);
    guest.set_owner("owner");
    guest.mutable_move()->set_destination("destination");
    guest.mutable_image()->add_hosts("holder");
    guest.mutable_image()->add_wanted("wanted");
    guest.mutable_image()->set_key("key");
    hide_others_images(guest, host);
    // A host that kept an image without its key could never trim that log.
    EXPECT_EQ(has_part_in_image(guest, host), !guest.image().key().empty());
    return !guest.image().key().empty();
  };
  EXPECT_TRUE(is_told("owner") && is_told("holder") && is_told("wanted"));
  EXPECT_FALSE(is_told("destination") || is_told("owner", /*restoring=*/false));
}

TEST(Rules, CutsALongReasonBetweenCharacters) {
  std::string reason = "x";
  while (reason.size() < 10000) reason += "é";
  const Effect effect = abort_move(moving(), 2, MoveRecord::FAULT, reason, 0);
  EXPECT_LT(effect.move->ByteSizeLong(), 1000);
  EXPECT_TRUE(MoveRecord().ParseFromString(effect.move->SerializeAsString()));
}

}  // namespace
}  // namespace gangway::ledger

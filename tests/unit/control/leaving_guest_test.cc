#include "control/drain/leaving_guest.h"

#include <gmock/gmock.h>

namespace gangway::control {
namespace {

TEST(LeavingGuest, WaitsForAHostAndSaysWhatToDo) {
  const LeavingGuest guest{
      .stage = Stage::kWaiting, .no_place = "every host is unreachable", .may_fit_later = true};
  EXPECT_EQ(guest.refusal(), "");
  EXPECT_THAT(guest.why_no_place(), testing::ContainsRegex("unreachable.*gangway status"));
}

TEST(LeavingGuest, IsRefusedAtOnceIfWaitingCannotHelp) {
  const LeavingGuest guest{.stage = Stage::kWaiting, .no_place = "no host has the memory"};
  EXPECT_EQ(guest.refusal(), "no host has the memory");
}

TEST(RetryPolicy, GivesUpOnAGuestWhoseDevicesKeepWriting) {
  proto::MoveRecord move;
  move.set_abort_cause(proto::MoveRecord::DEVICE_WROTE);
  move.set_destination("b1");
  move.set_reason("a channel has data");
  RetryPolicy retry;
  for (int attempt = 0; attempt < 6; ++attempt) {
    EXPECT_FALSE(retry.given_up());
    EXPECT_FALSE(retry.note_abort(move, false, true)) << "another host would do no better";
  }
  EXPECT_TRUE(retry.given_up());
  EXPECT_EQ(retry.why_given_up(), move.reason());
}

TEST(RetryPolicy, GivesUpOnAGuestAfterThreeUndoneHandovers) {
  proto::MoveRecord move;
  move.set_abort_cause(proto::MoveRecord::HANDOVER_UNDONE);
  move.set_reason("its disk is locked");
  RetryPolicy retry;
  for (const char* host : {"b1", "b2", "c1"}) {
    EXPECT_FALSE(retry.given_up());
    move.set_destination(host);
    EXPECT_TRUE(retry.note_abort(move, false, true)) << "no host gets two of so few tries";
  }
  EXPECT_TRUE(retry.given_up());
  EXPECT_EQ(retry.why_given_up(), move.reason());
}

TEST(RetryPolicy, CountsTheStopsThatADomainsMovesReport) {
  proto::MoveRecord move;
  move.set_abort_cause(proto::MoveRecord::PAUSE);
  RetryPolicy retry;
  retry.note_stops(move);
  EXPECT_EQ(retry.stops_in_vain(), 1);
  move.mutable_stats()->set_rounds(1);
  retry.note_stops(move);
  EXPECT_EQ(retry.stops_in_vain(), 0) << "it was refused before its pause";

  move.set_id(2);
  move.mutable_stats()->add_cancelled_pause_us(1);
  move.mutable_stats()->set_pause_us(1);
  retry.note_stops(move);
  EXPECT_TRUE(retry.needs_quiet_hosts() && !retry.given_up());
  move.set_id(3);
  move.clear_stats();
  retry.note_stops(move);
  EXPECT_TRUE(retry.given_up());
  retry.reset_overruns();
  EXPECT_TRUE(retry.given_up()) << "a neighbour's abort excuses no stop";
  retry.excuse_stops();
  EXPECT_FALSE(retry.given_up());
}

// As DrainState does, which learns of the pause later.
void fail_in_pause(RetryPolicy& retry, const std::string& reason) {
  proto::MoveRecord move;
  move.set_id(retry.attempts + 1);
  move.set_outcome(proto::MoveRecord::ABORTED);
  move.set_reason(reason);
  retry.note_stops(move);
  retry.note_abort(move, false, true);
  retry.reset_overruns();
  move.mutable_stats()->set_pause_us(1);
  if (retry.moves_without_stats().contains(move.id())) retry.note_stops(move);
}

TEST(RetryPolicy, GivesUpOnADomainWhoseSwitchoverFailsThreeTimesAlike) {
  RetryPolicy retry;
  for (int stop = 0; stop < 3; ++stop) {
    EXPECT_FALSE(retry.given_up());
    fail_in_pause(retry, "QEMU cannot give up its disks");
  }
  EXPECT_TRUE(retry.given_up());
  EXPECT_THAT(retry.why_given_up(), testing::ContainsRegex("3 times.*cannot give up its disks"));
}

TEST(RetryPolicy, HoldsNoPassingFaultInAPauseAgainstADomain) {
  RetryPolicy retry;
  for (const char* reason : {"b1 has gone", "libvirtd has gone", "b2 has gone"})
    fail_in_pause(retry, reason);
  EXPECT_EQ(retry.stops_in_vain(), 0);
}

TEST(RetryPolicy, CountsFaultsThoughEachPlanChoosesAnotherHost) {
  proto::MoveRecord move;
  RetryPolicy retry;
  for (const char* host : {"b1", "b2", "b3"}) {
    move.set_destination(host);
    retry.note_abort(move, false, true);
  }
  EXPECT_THAT(retry.failed_hosts(), testing::ElementsAre("b2", "b3"));
}

TEST(LeavingGuest, IsRefusedEvenIfItsHostGivesNoReason) {
  proto::MoveRecord move;
  move.set_abort_cause(proto::MoveRecord::UNMOVABLE);
  LeavingGuest guest{.stage = Stage::kWaiting};
  guest.note_abort(move, true);
  EXPECT_NE(guest.refusal(), "");
}

}  // namespace
}  // namespace gangway::control

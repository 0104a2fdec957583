#include "libvirt/migration/job_history.h"

#include <gtest/gtest.h>

namespace gangway::libvirt {
namespace {

constexpr DomainState kRuns{VIR_DOMAIN_RUNNING, VIR_DOMAIN_RUNNING_BOOTED};
constexpr DomainState kPaused{VIR_DOMAIN_PAUSED, VIR_DOMAIN_PAUSED_MIGRATION};

TEST(JobHistory, ASuspendEndsNoMove) {
  for (const DomainState at_begin : {kRuns, kPaused}) {
    const JobHistory history{at_begin, {{"STOP"}}, "paused", kPaused};
    EXPECT_EQ(why_move_ends(history), "");
    EXPECT_FALSE(is_left_to_libvirt(history));
  }
  EXPECT_EQ(why_move_ends({kPaused, {}, "prelaunch", kPaused}), "") << "it has never run";
}

TEST(JobHistory, WhatTheGuestDoesEndsTheMoveWheneverItComes) {
  for (const std::string name : {"SHUTDOWN", "SUSPEND", "GUEST_PANICKED", "WATCHDOG"}) {
    for (const DomainState state : {kRuns, kPaused}) {
      for (const int at : {0, 1}) {
        JobHistory history{kRuns, {{"STOP"}}, "paused", state};
        history.events.insert(history.events.begin() + at, {name, R"({"action":"pause"})"});
        EXPECT_TRUE(why_move_ends(history).starts_with("the guest")) << name;
        EXPECT_EQ(is_left_to_libvirt(history), name != "SUSPEND") << name;
      }
    }
  }
}

TEST(JobHistory, AWatchdogThatResetsTheGuestEndsNoMove) {
  const JobHistory history{kRuns, {{"WATCHDOG", R"({"action":"reset"})"}}, "", kRuns};
  EXPECT_EQ(why_move_ends(history), "");
  EXPECT_FALSE(is_left_to_libvirt(history));
}

TEST(JobHistory, NoStateIsSavedThatWouldArriveAsAnother) {
  for (const char* run_state :
       {"suspended", "guest-panicked", "shutdown", "postmigrate", "internal-error"}) {
    for (const DomainState at_begin : {kRuns, kPaused})
      EXPECT_NE(why_move_ends({at_begin, {}, run_state, kPaused}), "") << run_state;
  }
  EXPECT_NE(why_move_ends({kRuns, {}, "io-error", kPaused}), "");
  EXPECT_NE(why_move_ends({kRuns, {}, "", {VIR_DOMAIN_PAUSED, VIR_DOMAIN_PAUSED_IOERROR}}), "");
}

TEST(JobHistory, AGuestThatSleptAtBeginIsNotMoved) {
  EXPECT_EQ(why_move_ends({{VIR_DOMAIN_PMSUSPENDED, 0}, {}, "", kRuns}),
            "the guest went to sleep during its move");
}

TEST(JobHistory, AGuestIsWokenOnlyIfLibvirtHasLostTrackOfItsSleep) {
  const DomainState sleeps{VIR_DOMAIN_PMSUSPENDED}, runs{VIR_DOMAIN_RUNNING};
  const DomainState suspended{VIR_DOMAIN_PAUSED, VIR_DOMAIN_PAUSED_USER};
  EXPECT_EQ(next_repair(sleeps, "suspended", false), Repair::kNone);
  EXPECT_EQ(next_repair(runs, "running", false), Repair::kNone);
  EXPECT_EQ(next_repair(suspended, "paused", false), Repair::kNone);
  EXPECT_EQ(next_repair(sleeps, "paused", false), Repair::kContinueInQemu);
  EXPECT_EQ(next_repair(runs, "suspended", false), Repair::kWake);
}

TEST(JobHistory, NoGuestSleepsOnWithoutItsLeases) {
  EXPECT_EQ(next_repair({VIR_DOMAIN_PMSUSPENDED}, "suspended", true), Repair::kWake);
  EXPECT_EQ(next_repair(kRuns, "running", true), Repair::kNone);
}

TEST(JobHistory, OnlyANewResumeShowsThatAPauseIsAnothers) {
  const JobHistory held{kRuns, {{"RESUME"}, {"STOP"}}, "", kPaused};
  EXPECT_FALSE(was_stopped_again(held, held)) << "the resume has failed";
  JobHistory later = held;
  later.events.insert(later.events.end(), {{"RESUME"}, {"STOP"}});
  EXPECT_TRUE(was_stopped_again(held, later));
}

}  // namespace
}  // namespace gangway::libvirt

#include "control/drain/guest_progress.h"

#include <gmock/gmock.h>

namespace gangway::control {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(GuestProgress, WaitsTwoMinutesForAHostAndThenSaysWhatToDo) {
  GuestProgress guest{.stage = Stage::kWaiting};
  guest.note_no_place("every host is unreachable", /*may_pass=*/true);
  EXPECT_EQ(guest.refusal(), "");
  EXPECT_THAT(guest.why_no_place(),
              AllOf(HasSubstr("every host is unreachable"), HasSubstr("2 min")));

  guest.placement_deadline -= 2min;
  guest.note_no_place("every host is unreachable", /*may_pass=*/true);
  EXPECT_THAT(guest.refusal(), AllOf(HasSubstr("every host is unreachable"), HasSubstr("2 min"),
                                     HasSubstr("gangway status")));
}

TEST(GuestProgress, HopesAgainIfTheSameObstacleMayPassAfterAll) {
  GuestProgress guest{.stage = Stage::kWaiting};
  guest.note_no_place("its group is everywhere", /*may_pass=*/false);
  guest.note_no_place("its group is everywhere", /*may_pass=*/true);
  EXPECT_EQ(guest.refusal(), "");
}

TEST(GuestProgress, IsRefusedAtOnceIfWaitingCannotHelp) {
  GuestProgress guest{.stage = Stage::kWaiting};
  guest.note_no_place("no host has the memory", /*may_pass=*/false);
  EXPECT_EQ(guest.refusal(), "no host has the memory");
}

}  // namespace
}  // namespace gangway::control

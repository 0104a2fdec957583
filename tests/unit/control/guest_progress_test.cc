#include "control/drain/guest_progress.h"

#include <gmock/gmock.h>

namespace gangway::control {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(GuestProgress, WaitsTwoMinutesForAHostAndThenSaysWhatToDo) {
  GuestProgress leaver{.stage = GuestProgress::kWaiting};
  leaver.note_no_place("every host is away", /*may_pass=*/true);
  EXPECT_EQ(leaver.refusal(), "");
  EXPECT_THAT(leaver.why_no_place(), AllOf(HasSubstr("every host is away"), HasSubstr("2 min")));

  leaver.hope_until -= 2min;
  leaver.note_no_place("every host is away", /*may_pass=*/true);
  EXPECT_THAT(leaver.refusal(), AllOf(HasSubstr("every host is away"), HasSubstr("2 min"),
                                      HasSubstr("gangway status")));
}

TEST(GuestProgress, HopesAgainIfTheSameObstacleMayPassAfterAll) {
  GuestProgress leaver{.stage = GuestProgress::kWaiting};
  leaver.note_no_place("its group is everywhere", /*may_pass=*/false);
  leaver.note_no_place("its group is everywhere", /*may_pass=*/true);
  EXPECT_EQ(leaver.refusal(), "");
}

TEST(GuestProgress, IsRefusedAtOnceIfWaitingCannotHelp) {
  GuestProgress leaver{.stage = GuestProgress::kWaiting};
  leaver.note_no_place("no host has the memory", /*may_pass=*/false);
  EXPECT_EQ(leaver.refusal(), "no host has the memory");
}

}  // namespace
}  // namespace gangway::control

#include "drain/leaver.h"

#include <gmock/gmock.h>

namespace gangway::drain {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(Leaver, WaitsTwoMinutesForAHostAndThenSaysWhatToDo) {
  Leaver leaver{.stage = Leaver::kWaiting};
  leaver.note_no_place("every host is away", /*may_pass=*/true);
  EXPECT_EQ(leaver.refusal(), "");
  EXPECT_THAT(leaver.why_no_place(), AllOf(HasSubstr("every host is away"), HasSubstr("2 min")));

  leaver.hope_until -= 2min;
  leaver.note_no_place("every host is away", /*may_pass=*/true);
  EXPECT_THAT(leaver.refusal(), AllOf(HasSubstr("every host is away"), HasSubstr("2 min"),
                                      HasSubstr("gangway status")));
}

TEST(Leaver, HopesAgainIfTheSameObstacleMayPassAfterAll) {
  Leaver leaver{.stage = Leaver::kWaiting};
  leaver.note_no_place("its group is everywhere", /*may_pass=*/false);
  leaver.note_no_place("its group is everywhere", /*may_pass=*/true);
  EXPECT_EQ(leaver.refusal(), "");
}

TEST(Leaver, IsRefusedAtOnceIfWaitingCannotHelp) {
  Leaver leaver{.stage = Leaver::kWaiting};
  leaver.note_no_place("no host has the memory", /*may_pass=*/false);
  EXPECT_EQ(leaver.refusal(), "no host has the memory");
}

}  // namespace
}  // namespace gangway::drain

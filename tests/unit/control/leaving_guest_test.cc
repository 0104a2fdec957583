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

}  // namespace
}  // namespace gangway::control

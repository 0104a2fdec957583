#include "control/drain/guest_progress.h"

#include <gmock/gmock.h>

namespace gangway::control {
namespace {

TEST(GuestProgress, WaitsForAHostAndSaysWhatToDo) {
  const GuestProgress guest{
      .stage = Stage::kWaiting, .no_place = "every host is unreachable", .may_fit_later = true};
  EXPECT_EQ(guest.refusal(), "");
  EXPECT_THAT(guest.why_no_place(), testing::ContainsRegex("unreachable.*gangway status"));
}

TEST(GuestProgress, IsRefusedAtOnceIfWaitingCannotHelp) {
  const GuestProgress guest{.stage = Stage::kWaiting, .no_place = "no host has the memory"};
  EXPECT_EQ(guest.refusal(), "no host has the memory");
}

}  // namespace
}  // namespace gangway::control

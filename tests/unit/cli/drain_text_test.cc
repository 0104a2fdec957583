#include "cli/drain_text.h"

#include <gmock/gmock.h>

namespace gangway::cli {
namespace {

using testing::HasSubstr;

TEST(Outcome, CountsThePausesThatPassedTheLimit) {
  api::Drain drain;
  drain.mutable_moves()->set_committed(4);
  EXPECT_THAT(describe_outcome(drain), Not(HasSubstr("passed the limit")));
  drain.mutable_moves()->set_pauses_over_limit(3);
  EXPECT_THAT(describe_outcome(drain), HasSubstr("3 pauses passed the limit"));
}

TEST(Outcome, ShowsThePausesOfADrainThatMovedNothing) {
  api::Drain drain;
  drain.mutable_pause()->set_max_ms(1200);
  EXPECT_THAT(describe_outcome(drain), HasSubstr("longest 1200 ms"));
}

TEST(Outcome, GivesTheResendsOfAStagingThatHasEnded) {
  api::Drain staging;
  staging.set_kind(proto::DrainRecord::STAGE_PAGES);
  staging.set_state(proto::DrainRecord::FINISHED);
  staging.set_resent(5);
  EXPECT_THAT(describe_outcome(staging), HasSubstr("resent 5 pages"));
  staging.add_uncounted_racks("r2");
  EXPECT_THAT(describe_outcome(staging),
              AllOf(HasSubstr("resent at least 5 pages"), HasSubstr("may be too low for r2")));
}

TEST(State, AStagingIsCalledStagedOnlyIfAllItsGuestsAre) {
  api::Drain staging;
  staging.set_kind(proto::DrainRecord::STAGE_PAGES);
  staging.mutable_staged()->set_ready(true);
  staging.mutable_staged()->set_guests(1);
  EXPECT_EQ(state_of(staging), "staged");
  staging.mutable_staged()->add_shortfalls();
  EXPECT_EQ(state_of(staging), "0/1 staged");
}

}  // namespace
}  // namespace gangway::cli

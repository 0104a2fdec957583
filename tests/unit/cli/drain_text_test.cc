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

}  // namespace
}  // namespace gangway::cli

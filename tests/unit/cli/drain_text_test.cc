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

TEST(Outcome, OfAnOrdinaryDrainHasFourLines) {
  api::Drain drain;
  drain.set_state(proto::DrainRecord::FINISHED);
  drain.set_safe_to_switch_off(true);
  drain.mutable_moves()->set_committed(4);
  drain.mutable_pages()->set_with_device_state(3);
  EXPECT_EQ(std::ranges::count(describe_outcome(drain).substr(1), '\n'), 4);
  EXPECT_THAT(describe_outcome(drain, Detail::kReport), HasSubstr("zero pages"));
}

TEST(Outcome, GivesTheTotalOfEachListThatIsCutShort) {
  for (const std::string list :
       {"refusals", "stranded", "definitions", "inactive_domains", "gone"}) {
    api::Drain drain;
    drain.set_state(proto::DrainRecord::FINISHED);
    if (list == "gone") drain.set_kind(proto::DrainRecord::MOVE_GUESTS);
    const auto* field = api::Drain::descriptor()->FindFieldByName(list);
    if (field->message_type() != nullptr) api::Drain::GetReflection()->AddMessage(&drain, field);
    if (field->message_type() == nullptr) drain.add_inactive_domains("web on h1");
    EXPECT_THAT(describe_outcome(drain), Not(HasSubstr(" more"))) << list;
    (*drain.mutable_totals())[list] = 61;
    EXPECT_THAT(describe_outcome(drain), HasSubstr("and 60 more, which makes 61")) << list;
  }
}

TEST(Progress, ShowsEachOpenMoveWithItsThrottle) {
  api::Drain drain;
  api::MovingGuest& guest = *drain.add_moving();
  guest.set_guest("db");
  guest.set_share_sent(0.4);
  guest.set_write_bytes_per_second(12e6);
  guest.set_throttle(0.98);
  for (const std::string& text : {progress_line(drain), progress_screen(drain)})
    EXPECT_THAT(text, testing::ContainsRegex("db .* 40% sent +writes 12 MB/s +THROTTLED by 98%"));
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

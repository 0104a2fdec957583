#include "control/plan/fast_writers.h"

#include <gmock/gmock.h>

namespace gangway::control {
namespace {

TEST(FastWriters, OnlyAGuestThatNoThrottleOrPauseWithinItsLimitsCouldMoveIsRefused) {
  proto::GuestSurvey writer;
  writer.set_dirty_bytes_per_second(40e6);
  writer.set_hot_pages(100e6 / kPageSize);
  writer.set_changed_share(1);
  writer.set_compressed_share(0.5);
  const WriterLimits limits{.max_slowdown = 0.3, .max_pause = 300ms, .cap = 80'000'000};
  EXPECT_THAT(why_too_fast(writer, limits), testing::HasSubstr("--max-slowdown of 30%"));

  const auto is_refused = [&](auto change) {
    proto::GuestSurvey guest = writer;
    WriterLimits changed = limits;
    change(guest, changed);
    return !why_too_fast(guest, changed).empty();
  };
  EXPECT_FALSE(is_refused([](auto&, auto& each) { each.max_slowdown = 0.6; }));
  EXPECT_FALSE(is_refused([](auto&, auto& each) { each.max_pause = 5s; }));
  EXPECT_FALSE(is_refused([](auto&, auto& each) { each.cap *= 2; }));
  EXPECT_FALSE(is_refused([](auto& guest, auto&) { guest.set_changed_share(0.1); }));
  EXPECT_FALSE(is_refused([](auto& guest, auto&) { guest.set_hot_pages(5000); }));
  EXPECT_TRUE(is_refused([](auto&, auto& each) { each.cap *= 2, each.compress = false; }));
}

}  // namespace
}  // namespace gangway::control

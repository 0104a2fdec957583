#include "cli/window.h"

#include "support/scratch.h"

namespace gangway::cli {
namespace {

TEST(Window, EndsAtTheNextSuchLocalTime) {
  setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
  tzset();
  constexpr std::time_t kEveningBeforeSummerTime = 1774731600;  // 22:00 on 28 March 2026
  EXPECT_EQ(parse_window("23:30", kEveningBeforeSummerTime), 90min);
  EXPECT_EQ(parse_window("06:00", kEveningBeforeSummerTime), 7h);
  EXPECT_EQ(parse_window("6:00:30", kEveningBeforeSummerTime - 86400), 8h + 30s);
  EXPECT_EQ(parse_window("1h30m"), 90min);
  for (const char* text : {"24:00", "6:60", "6:00pm", ":", "2026-03-28T06:00"})
    EXPECT_THAT([&] { parse_window(text); }, Fails(Error::kInvalid, "such as 06:00")) << text;
}

TEST(Window, ATimeThatHasJustPassedIsNotTakenForTomorrow) {
  setenv("TZ", "UTC", 1);
  tzset();
  constexpr std::time_t kNoon = 1774699200;
  for (const char* text : {"12:00", "11:55", "06:01"})
    EXPECT_THAT([&] { end_unix_ms(text, kNoon); }, Fails(Error::kConflict, "has just passed"));
  EXPECT_EQ(end_unix_ms("06:00", kNoon), (kNoon + 18 * 3600) * 1000);
  EXPECT_EQ(end_unix_ms("23h", kNoon), 0);
}

}  // namespace
}  // namespace gangway::cli

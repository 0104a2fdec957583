#include "rack/report_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace gangway::rack {
namespace {

TEST(ReportClock, TakesOutMostOfAReportsWaitAndNeverMore) {
  std::mt19937_64 random(1);
  for (const Duration offset :
       std::array<Duration, 3>{-50min, 333us, (int64_t{1} << 32) * 1ms - 1h - 5s}) {
    ReportClock clock;
    Duration waited{}, taken_out{};
    Time arrived;
    for (Time sent = Time() + 1h; sent < Time() + 1h + 10s; sent += random() % 20'000 * 1us) {
      proto::ReleaseGrant report;
      report.set_delivered(1);
      ReportClock::stamp(report, sent + offset);
      arrived = std::max<Time>(arrived, sent + random() % 30'000 * 1us);
      clock.backdate(report, arrived);
      const Duration age = report.earlier().empty() ? 0ms : report.earlier(0).ms_ago() * 1ms;
      ASSERT_LE(age, arrived - sent);
      waited += arrived - sent;
      taken_out += age;
    }
    EXPECT_GT(taken_out, waited * 2 / 3);
  }
}

}  // namespace
}  // namespace gangway::rack

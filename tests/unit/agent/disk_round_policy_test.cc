#include <gmock/gmock.h>

#include "agent/disks/round_policy.h"

namespace gangway::agent {
namespace {

using testing::HasSubstr;

struct Outcome {
  move::LeavingDisks::Advice advice;
  Duration took;
};

// Rounds of a guest that writes to 200 MB, over a link of 100 MB/s, until the advice ends them.
Outcome converge(double bytes_per_second, Duration sync, double max_throttle = 1,
                 bool heeds_throttle = true) {
  DiskRoundPolicy policy(300ms, max_throttle);
  Time at;
  double due = bytes_per_second > 0 ? 200e6 : 0, throttle = 0;
  for (;;) {
    const Duration took = sync + from_seconds(due / 100e6);
    policy.after_round({at, took, static_cast<uint64_t>(due)});
    due = std::min(200e6, bytes_per_second * (1 - throttle) * to_seconds(took));
    const auto advice = policy.advise(at += took);
    if (advice.fits || advice.why_never) return {advice, at - Time()};
    if (heeds_throttle) throttle = advice.throttle;
  }
}

TEST(DiskRoundPolicy, ThrottlesOnlyAGuestWhoseRoundsDoNotShrink) {
  EXPECT_EQ(converge(50e6, 5ms).advice.throttle, 0);
  const Outcome heavy = converge(500e6, 5ms);
  EXPECT_TRUE(heavy.advice.fits);
  EXPECT_GT(heavy.advice.throttle, 0.8);
  EXPECT_LT(heavy.took, 20s);
}

TEST(DiskRoundPolicy, SaysWhyItGivesUp) {
  const Outcome limited = converge(500e6, 5ms, /*max_throttle=*/0.5);
  EXPECT_EQ(limited.advice.throttle, 0.5);
  EXPECT_THAT(limited.advice.why_never->what(), HasSubstr("--max-slowdown"));
  EXPECT_THAT(converge(500e6, 5ms, 1, /*heeds_throttle=*/false).advice.why_never->what(),
              HasSubstr("fully throttled"));
  const Outcome slow = converge(0, 1s);
  EXPECT_EQ(slow.advice.throttle, 0);
  EXPECT_THAT(slow.advice.why_never->what(), HasSubstr("disks are slow"));
  EXPECT_TRUE(converge(0, 150ms).advice.fits);
}

TEST(DiskRoundPolicy, BlamesLargeTablesAndNotTheHostsDisks) {
  DiskRoundPolicy policy(300ms, 1);
  Time at;
  for (; at < Time() + 1min; at += 1s) policy.after_round({at, 1s, 0, 160 * kMiB});
  ASSERT_TRUE(policy.advise(at).why_never);
  EXPECT_THAT(policy.advise(at).why_never->what(), HasSubstr("168 MB of qcow2 tables"));
}

TEST(DiskRoundPolicy, AGuestThatWritesInBurstsIsPausedInTheEnd) {
  DiskRoundPolicy policy(300ms, 1);
  Time at;
  for (; !policy.advise(at).fits; at += 210ms) {
    ASSERT_LT(at, Time() + 1min);
    policy.after_round({at, 200ms, 20 * kMiB});
    policy.after_round({at + 200ms, 10ms, 0});
  }
  EXPECT_GT(at, Time() + 10s);
}

TEST(DiskRoundPolicy, ARoundThatHangsEndsTheThrottleAndAllowsNoPause) {
  DiskRoundPolicy policy(300ms, 1);
  Time at;
  for (; policy.advise(at).throttle == 0; at += 1s) policy.after_round({at, 1s, 100 * kMiB});
  for (int round = 0; round < 3; ++round) {
    EXPECT_FALSE(policy.advise(at + 20ms).fits);
    policy.after_round({at, 10ms, kMiB});
  }
  EXPECT_TRUE(policy.advise(at + 20ms).fits);
  EXPECT_FALSE(policy.advise(at + 1s).fits);
  EXPECT_EQ(policy.advise(at + 10s).throttle, 0);
}

}  // namespace
}  // namespace gangway::agent

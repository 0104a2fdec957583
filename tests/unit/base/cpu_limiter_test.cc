#include "base/cpu_limiter.h"

#include <gtest/gtest.h>

namespace gangway {
namespace {

TEST(CpuBucket, HoldsGreedyWorkToItsCores) {
  Time now;
  Duration used{};
  CpuBucket bucket({.cores = 0.5, .burst = 100ms}, now, used);
  while (now < Time() + 100s) {
    now += bucket.delay(now, used) + 10ms;
    used += 4 * 10ms;
  }
  EXPECT_NEAR(to_seconds(used), 50, 0.2);
}

TEST(CpuBucket, SavesUpOnlyItsBurst) {
  CpuBucket bucket({.cores = 2, .burst = 1s}, Time(), 0s);
  EXPECT_EQ(bucket.delay(Time() + 1h, 0s), 0s);
  EXPECT_EQ(bucket.delay(Time() + 1h, 2s), 0s);
  EXPECT_EQ(bucket.delay(Time() + 1h, 2500ms), 250ms);
}

TEST(CpuBucket, ForgivesWhatUrgentWorkOverdraws) {
  CpuBucket bucket({.cores = 1, .burst = 0s}, Time(), 0s);
  EXPECT_EQ(bucket.delay(Time(), 1h), CpuBucket::kMaxDelay);
  EXPECT_EQ(bucket.delay(Time() + CpuBucket::kMaxDelay, 1h), 0s);
}

}  // namespace
}  // namespace gangway

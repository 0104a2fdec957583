#include "base/cpu_budget.h"

#include <gtest/gtest.h>

namespace gangway {
namespace {

TEST(CpuBudget, HoldsGreedyWorkToItsCores) {
  Time now;
  Duration used{};
  CpuBudget budget({.cores = 0.5, .burst = 100ms}, now, used);
  while (now < Time() + 100s) {
    now += budget.delay(now, used) + 10ms;
    used += 4 * 10ms;
  }
  EXPECT_NEAR(to_seconds(used), 50, 0.2);
}

TEST(CpuBudget, SavesUpOnlyItsBurst) {
  CpuBudget budget({.cores = 2, .burst = 1s}, Time(), 0s);
  EXPECT_EQ(budget.delay(Time() + 1h, 0s), 0s);
  EXPECT_EQ(budget.delay(Time() + 1h, 2s), 0s);
  EXPECT_EQ(budget.delay(Time() + 1h, 2500ms), 250ms);
}

TEST(CpuBudget, ForgivesWhatUrgentWorkOverdraws) {
  CpuBudget budget({.cores = 1, .burst = 0s}, Time(), 0s);
  EXPECT_EQ(budget.delay(Time(), 1h), CpuBudget::kMaxDelay);
  EXPECT_EQ(budget.delay(Time() + CpuBudget::kMaxDelay, 1h), 0s);
}

}  // namespace
}  // namespace gangway

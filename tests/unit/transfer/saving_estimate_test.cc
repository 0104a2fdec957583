#include "transfer/saving_estimate.h"

#include <gtest/gtest.h>

namespace gangway::transfer {
namespace {

size_t measured_of_800(SavingEstimate& estimate, size_t bytes) {
  size_t measured = 0;
  for (int reply = 0; reply < 800; ++reply) {
    if (!estimate.should_measure()) continue;
    estimate.note(bytes, 1000);
    ++measured;
  }
  return measured;
}

TEST(SavingEstimate, MeasuresFewRepliesOnlyWhileBasesClearlyPay) {
  SavingEstimate estimate;
  EXPECT_LT(measured_of_800(estimate, 500), 110);
  EXPECT_NEAR(estimate.plain_bytes_for(100), 200, 1);
  EXPECT_GT(measured_of_800(estimate, 990), 700);
}

}  // namespace
}  // namespace gangway::transfer

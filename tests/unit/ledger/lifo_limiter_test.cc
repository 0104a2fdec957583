#include "ledger/server/lifo_limiter.h"

#include <gtest/gtest.h>

#include "support/waiting.h"

namespace gangway::ledger {
namespace {

TEST(LifoLimiters, LetTheNewestInAndTurnAwayWhoeverHasWaitedTooLong) {
  LifoLimiter patient(1, 1h);
  std::vector<int> entered;
  TaskGroup all;
  for (int i = 0; i < 4; ++i) {
    all.start([&, i]() -> Task<> {
      const LifoLimiter::Permit permit = co_await patient.acquire();
      entered.push_back(i);
      co_await sleep(2ms);
    });
  }
  result_of(all.join());
  EXPECT_EQ(entered, (std::vector{0, 3, 2, 1}));

  LifoLimiter hasty(1, 1ms);
  LifoLimiter::Permit held = result_of(hasty.acquire());
  EXPECT_THROW(result_of(hasty.acquire()), Error);
  held.reset();
  EXPECT_NE(result_of(hasty.acquire()), nullptr);
}

}  // namespace
}  // namespace gangway::ledger

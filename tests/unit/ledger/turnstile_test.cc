#include "ledger/turnstile.h"

#include <gtest/gtest.h>

#include "support/waiting.h"

namespace gangway::ledger {
namespace {

TEST(Turnstiles, LetTheNewestInAndTurnAwayWhoeverHasWaitedTooLong) {
  Turnstile patient(1, 1h);
  std::vector<int> entered;
  Group all;
  for (int i = 0; i < 4; ++i) {
    all.start([&, i]() -> Task<> {
      const Turnstile::Pass pass = co_await patient.enter();
      entered.push_back(i);
      co_await sleep(2ms);
    });
  }
  result_of(all.join());
  EXPECT_EQ(entered, (std::vector{0, 3, 2, 1}));

  Turnstile hasty(1, 1ms);
  Turnstile::Pass held = result_of(hasty.enter());
  EXPECT_THROW(result_of(hasty.enter()), Error);
  held.reset();
  EXPECT_NE(result_of(hasty.enter()), nullptr);
}

}  // namespace
}  // namespace gangway::ledger

#include "etcd/hedge.h"

#include <gtest/gtest.h>

namespace gangway::etcd {
namespace {

// An ordinary wait is doubled that far by four seconds of failures.
TEST(Hedge, StillWaitsForAnAnswerAfterManyFailures) {
  constexpr int kFailures = 6;
  Hedge hedge(1, 0);
  const auto requests = std::make_shared<int>(0);
  const auto ask = [requests](size_t, Time) -> Task<int> {
    if (++*requests <= kFailures) throw Error(Error::kUnknown, "it is starting");
    co_await sleep(300ms);
    co_return 1;
  };
  run([&]() -> Task<> { co_await hedge.ask<int>(Duration(1LL << 60), 10min, ask); });
  EXPECT_EQ(*requests, kFailures + 1);
}

}  // namespace
}  // namespace gangway::etcd

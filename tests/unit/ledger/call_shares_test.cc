#include "ledger/server/call_shares.h"

#include "support/waiting.h"

namespace gangway::ledger {
namespace {

using enum CallShares::Kind;

TEST(CallShares, AHostsCallsDelayNeitherAnotherHostNorItsOwnOfAnotherKind) {
  CallShares shares;
  std::vector<LifoLimiter::Permit> held;
  const auto take = [&](std::string host, CallShares::Kind kind) -> Task<> {
    held.push_back(co_await shares.acquire(host, kind));
  };
  for (size_t i = 0; i < CallShares::kAtOnce; ++i) result_of(take("flooder", kOther));
  EXPECT_THROW(result_of(take("flooder", kOther)), Error);
  EXPECT_NO_THROW(result_of(take("flooder", kDecision)));
  EXPECT_NO_THROW(result_of(take("honest", kOther)));
}

}  // namespace
}  // namespace gangway::ledger

// When `gangway vm settle` returns. unit/control/settle_decision_test.cc has what it decides.
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using testing::IsEmpty;

TEST_F(DomainsTest, SettleReturnsOnlyWhenALiveLoserHasNoDefinition) {
  test([&]() -> Task<> {
    co_await fence_both_ends();
    // From the keeper's last answer on, the loser does nothing until it is asked again.
    racks_->delay_answer = [&](std::string host) -> Task<> {
      if (racks_->libvirt(kDestination).fences.empty()) racks_->hold_settling = host != kSource;
      co_return;
    };
    co_await settle_on(kDestination);
    racks_->delay_answer = nullptr;
    EXPECT_THAT(racks_->libvirt(kSource).domains, IsEmpty());
  });
}

TEST_F(DomainsTest, ARepeatedSettleFailsWhileAMoveFileFencesTheDomain) {
  test([&]() -> Task<> {
    co_await fence_both_ends();
    co_await settle_on(kDestination);
    co_await settle_on(kDestination);

    proto::Inventory::Fence unreadable;
    unreadable.set_guest("web");
    unreadable.set_uuid(SimulatedRacks::uuid(1));
    racks_->libvirt(kDestination).fences = {unreadable};
    EXPECT_EQ(co_await failure_of(settle_on(kDestination)), Error::kConflict);
  });
}

TEST_F(DomainsTest, SettleTakesNoUnreadableRecordForAForgottenMove) {
  test([&]() -> Task<> {
    co_await fence_both_ends();
    ledger::Ledger& ledger = control_->ledger;
    for (const std::string& key :
         {ledger.guests.key("web"), ledger.moves.key("0000000000000001")}) {
      co_await store_.put(key, "\x07");
      co_await coordinator().catch_up();
      EXPECT_EQ(co_await failure_of(settle_on(kDestination)), Error::kCorrupt) << key;
      EXPECT_THAT(ledger.moves.readable(), IsEmpty());
      co_await store_.etcd().transact({.writes = {{key, std::nullopt}}}, 60s);
      co_await coordinator().catch_up();
    }
    co_await settle_on(kDestination);
  });
}

}  // namespace
}  // namespace gangway::control

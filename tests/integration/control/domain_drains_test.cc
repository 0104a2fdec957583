#include "domains_fixture.h"

namespace gangway::control {
namespace {

using DomainDrainsTest = DomainsTest;

TEST_F(DomainDrainsTest, ADomainIsStoppedInVainThreeTimesAtMost) {
  test([&]() -> Task<> {
    std::vector<uint32_t> told;
    racks_->objection = [&](const proto::MoveOrder& order) {
      told.push_back(order.stops_in_vain());
      return proto::MoveRecord::PAUSE;
    };
    const api::Drain done = co_await drain("r3", "r2");
    EXPECT_THAT(told, testing::ElementsAre(0, 1, 2));
    EXPECT_EQ(done.refusals_size(), 1);
    for (const auto& refusal : done.refusals())
      EXPECT_THAT(refusal.reason(), testing::HasSubstr("stopped in vain 3 times"));
  });
}

TEST_F(DomainsTest, ADomainIsNotRefusedForWantOfReplicas) {
  test([&]() -> Task<> {
    co_await cordon("r2");
    const api::Plan plan = co_await drain_api().plan_drain(request("r3", "r2"));
    EXPECT_THAT(plan.moves(),
                testing::ElementsAre(testing::Property(
                    &api::PlannedMove::refused, "no permitted rack has 2 uncordoned hosts")));
  });
}

}  // namespace
}  // namespace gangway::control

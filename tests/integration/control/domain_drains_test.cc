#include "domains_fixture.h"
#include "proto/definitions.pb.h"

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

TEST_F(DomainDrainsTest, ADryRunPlansNoTwoDomainsOfOneNameOntoOneHost) {
  test([&]() -> Task<> {
    uint64_t number = 1;
    for (const auto* host : {"r3-h01", "r3-h03"}) {
      co_await racks_->add_libvirt(host);
      co_await racks_->listen_for_settle(host);
      const proto::GuestDefinition twin = racks_->start_domain(host, "web", ++number, kGuest);
      racks_->libvirt(host).domains.begin()->second.set_state(proto::Inventory::Domain::SHUT_OFF);
      racks_->router_of(host).on<proto::DescribeShutOff>(
          net::Allow::kControl,
          [twin](auto&, net::Call&) -> Task<proto::GuestDefinition> { co_return twin; });
    }
    co_await racks_->add_libvirt("r2-h03");
    co_await coordinator().catch_up();
    for (const auto* host : {"r3-h01", "r3-h03", "r2-h03"}) co_await look_at(host);

    api::DrainRequest asked = request("r3", "r2");
    asked.set_move_definitions(true);
    const api::Plan plan = co_await drain_api().plan_drain(asked);
    std::vector<std::string> outcomes;
    for (const auto& move : plan.moves()) outcomes.push_back(move.destination());
    for (const auto& each : plan.definitions())
      outcomes.push_back(each.destination() + each.reason());
    EXPECT_THAT(outcomes,
                testing::UnorderedElementsAre("r2-h02", "r2-h03",
                                              testing::HasSubstr("another domain of that name")));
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

// What a cordon keeps from a host besides guests, and what is known of a host after its drain.
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using testing::ElementsAre;

class DrainedHostsTest : public DomainsTest {
 protected:
  Task<bool> is_unknown_to_a_new_coordinator() {
    co_await go_away(kSource);
    co_await depose();
    const api::Status status = co_await cluster_api().status();
    co_return std::ranges::find(status.hosts(), kSource, &api::HostStatus::name)->guests_unknown();
  }
};

TEST_F(DrainedHostsTest, OneThatIsSwitchedOffRaisesNoAlertUnderANewCoordinator) {
  test([&]() -> Task<> {
    EXPECT_TRUE((co_await drain("r3", "r2")).safe_to_switch_off());
    EXPECT_FALSE(co_await is_unknown_to_a_new_coordinator());
  });
}

TEST_F(DrainedHostsTest, OneThatHasRunADomainSinceRaisesTheAlert) {
  test([&]() -> Task<> {
    EXPECT_TRUE((co_await drain("r3", "r2")).safe_to_switch_off());
    racks_->start_domain(kSource, "late", 2, kGuest);
    co_await eventually([&] { return cluster().records.place(kSource).used_after() != 0; });
    EXPECT_TRUE(co_await is_unknown_to_a_new_coordinator());
  });
}

TEST_F(DrainedHostsTest, OnlyWhoeverWasToldSafeMayMoveItsDefinitionsAfterwards) {
  test([&]() -> Task<> {
    EXPECT_TRUE((co_await drain(kSource, "r2")).safe_to_switch_off());
    api::DrainRequest asked = request("r3", "r2");
    asked.set_move_definitions(true);
    EXPECT_EQ(co_await failure_of(drain_api().plan_drain(asked, "bob")), Error::kConflict);
    EXPECT_EQ(co_await failure_of(drain_api().start_drain(asked, "bob")), Error::kConflict);
    EXPECT_TRUE((co_await finish(co_await start(asked))).safe_to_switch_off());
  });
}

TEST_F(CoordinatorTest, ACordonWithdrawsTheOrderForANewReplicaButNotARepair) {
  test([&]() -> Task<> {
    co_await drain("r1-h01", "r2");
    const std::string name = "r1-h01-g01";
    const auto image = [&] { return guest(name).image(); };
    const std::string mirror = image().hosts(image().hosts(0) == guest(name).owner() ? 1 : 0);
    racks_->never_copy = {"r2-h01", "r2-h02", "r2-h03"};
    proto::ChangeGuest damage;
    damage.set_guest(name);
    damage.mutable_replica_status()->set_log(image().log());
    co_await racks_->ledger_of(mirror).change(damage);
    co_await go_away(mirror);
    co_await eventually([&] { return image().wanted_size() == 2; });
    const std::string ordered = image().wanted(image().wanted(0) == mirror ? 1 : 0);
    co_await cordon(mirror);
    co_await cordon(ordered);
    co_await eventually([&] { return !has(image().wanted(), ordered); });
    EXPECT_THAT(image().wanted(), ElementsAre(mirror));
  });
}

}  // namespace
}  // namespace gangway::control

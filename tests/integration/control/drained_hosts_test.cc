// What a cordon keeps from a host besides guests, and what is known of a host after its drain.
#include "control/roll/roll_api.h"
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

// Rolls r2, which has no guests.
class RolledRackTest : public CoordinatorTest {
 protected:
  using Rack = api::Roll::Rack;

  Task<> start_roll(std::string actor) {
    api::RollRequest request;
    request.add_racks("r2");
    request.set_runner(random_id());
    next_.set_id((co_await RollApi(coordinator()).start(request, actor)).id());
    next_.set_runner(request.runner());
  }
  Task<Rack> advance_to(Rack::Step step) {
    for (;; co_await sleep(10ms)) {
      const Rack rack = (co_await RollApi(coordinator()).advance(next_, "ada")).racks(0);
      next_.clear_outcomes();
      if (rack.step() == Rack::RUNNING || rack.step() == Rack::CHECKING) {
        next_.add_outcomes()->set_rack("r2");
        next_.mutable_outcomes(0)->set_step(rack.step());
      }
      if (rack.step() >= step) co_return rack;
    }
  }

  api::AdvanceRoll next_;
};

TEST_F(RolledRackTest, AHostThatFallsSilentInTheCheckHoldsIt) {
  test([&]() -> Task<> {
    co_await start_roll("ada");
    co_await advance_to(Rack::CHECKING);
    co_await go_away("r2-h02");
    EXPECT_EQ((co_await advance_to(Rack::RETURNING)).waiting_for(), "r2-h02 does not answer");
    racks_->set_away("r2-h02", false);
    co_await advance_to(Rack::DONE);
    EXPECT_FALSE(coordinator().records().place("r2").cordoned());
  });
}

TEST_F(RolledRackTest, AnothersRollLeavesTheCordonOfACancelledOne) {
  test([&]() -> Task<> {
    co_await start_roll("ada");
    co_await advance_to(Rack::CHECKING);
    api::CancelRoll cancel;
    cancel.set_id(next_.id());
    co_await RollApi(coordinator()).cancel(cancel, "ada");
    co_await advance_to(Rack::CHECKING);  // it reports the end of the check
    next_.Clear();
    co_await start_roll("bob");
    EXPECT_THAT((co_await advance_to(Rack::DONE)).cordoned_for(), ElementsAre("ada"));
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

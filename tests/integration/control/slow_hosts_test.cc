#include "control/coordinator/reconciler.h"
#include "fixture.h"

namespace gangway::control {
namespace {

class SlowHostsTest : public CoordinatorTest {
 protected:
  size_t guests_on(const std::string& host) const {
    return std::ranges::count_if(control_->ledger.guests.all(), [&](const auto& guest) {
      return guest.second.record.owner() == host;
    });
  }
  Task<> slow_down(std::string host) {
    racks_->set_slow(host);
    co_await eventually([&] { return coordinator().reconciler()->cluster.racks.is_slow(host); });
  }
};

TEST_F(SlowHostsTest, ASlowHostGetsOnlyTheGuestsThatFitNowhereElse) {
  test([&]() -> Task<> {
    co_await slow_down("r2-h01");
    EXPECT_TRUE((co_await drain("r1", "r2")).safe_to_switch_off());
    EXPECT_EQ(guests_on("r2-h01"), 0);
    EXPECT_TRUE((co_await drain("r2-h02", "r2")).safe_to_switch_off());
    EXPECT_EQ(guests_on("r2-h01"), 6);
  });
}

TEST_F(SlowHostsTest, AHostThatFailsMovesLosesItsOtherGuests) {
  test([&]() -> Task<> {
    co_await racks_->add_rack("r4", 2, 20 * kGuest);
    co_await racks_->add_rack("r5", 2, 40 * kGuest);
    co_await racks_->add_guests("r4", 20, kGuest);
    co_await control_->ledger.cache.catch_up();
    co_await eventually([&] { return racks_->cap("r5") > 0; });
    racks_->objection = [](const proto::MoveOrder& order) {
      return order.destination() == "r5-h02" ? std::optional(proto::MoveRecord::FAULT)
                                             : std::nullopt;
    };
    const api::Drain done = co_await drain("r4", "r5");
    EXPECT_EQ(guests_on("r5-h01"), 40);
    EXPECT_LT(done.moves().aborted(), 20);  // as many were planned for it
  });
}

TEST_F(SlowHostsTest, ARetryReturnsToTheHostThatHasItsPages) {
  test([&]() -> Task<> {
    co_await racks_->add_rack("r4", 8, 20 * kGuest);
    co_await eventually([&] { return racks_->cap("r4") > 0; });
    std::map<std::string, std::string> first_tried;
    racks_->objection = [&](const proto::MoveOrder& order) {
      const bool is_first = first_tried.emplace(order.guest(), order.destination()).second;
      return is_first ? std::optional(proto::MoveRecord::PAUSE) : std::nullopt;
    };
    EXPECT_EQ((co_await drain("r1", "r4")).moves().aborted(), 12);
    for (const auto& [name, host] : first_tried) EXPECT_EQ(guest(name).owner(), host) << name;
  });
}

TEST_F(SlowHostsTest, ASlowSourcesOrdersDoNotCrowdOutTheOthers) {
  test([&]() -> Task<> {
    co_await racks_->add_rack("r4", 2, 20 * kGuest);
    co_await racks_->add_rack("r5", 4, 20 * kGuest);
    co_await racks_->add_guests("r4", 20, kGuest);
    co_await control_->ledger.cache.catch_up();
    co_await slow_down("r4-h01");
    co_await start(request("r4"));
    co_await eventually([&] { return guests_on("r4-h02") == 0; });
    EXPECT_EQ(guests_on("r4-h01"), 20);
  });
}

}  // namespace
}  // namespace gangway::control

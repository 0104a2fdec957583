// What a drain and a dry run say when there can be no progress. The simulator checks that such a
// drain ends, since that takes minutes.
#include <gmock/gmock.h>

#include "fixture.h"

namespace gangway::control {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class StallsTest : public CoordinatorTest {
 protected:
  Task<> says_it_waits_for(api::Drain drain, std::string what) {
    co_await eventually([&] {
      return drain_api().report(drain.id()).drain().waiting_for().find(what) != std::string::npos;
    });
  }
  Task<std::vector<std::string>> obstacles(std::string place) {
    const api::Plan plan = co_await drain_api().plan_drain(request(place));
    co_return std::vector(plan.obstacles().begin(), plan.obstacles().end());
  }
};

TEST_F(StallsTest, ADrainNamesAnOrderThatIsNotStartedAndAMoveThatSendsNothing) {
  test([&]() -> Task<> {
    racks_->hold_orders = racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r1-h01"));
    co_await says_it_waits_for(started, "r1-h01 has not started its move");
    racks_->hold_orders = false;
    co_await says_it_waits_for(started, "the move of r1-h01-g01 from r1-h01");
    racks_->hold_moves = false;
    EXPECT_TRUE((co_await finish(started)).safe_to_switch_off());
  });
}

TEST_F(StallsTest, ANewCoordinatorGoesOnWithTheStallOfTheLast) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    const api::Drain started = co_await start(request("r1-h01"));
    const auto& stalls = coordinator().records().stalls;
    co_await eventually([&] { return stalls.find(started.id()) != nullptr; });
    proto::StallRecord stall;
    stall.set_stalled_ms(119'000);
    const auto term = control_->election.term();
    etcd::Transaction both;  // so that the old term cannot write its own again
    both.writes[stalls.key(started.id())] = stall.SerializeAsString();
    both.writes[control_->ledger.elections.key(ledger::Ledger::kCoordinator)] = "";
    co_await control_->ledger.etcd.transact(both, kTimeout);
    co_await eventually([&] {
      return control_->election.term() != term && coordinator().leading() &&
             stalls.find(started.id())->stalled_ms() != stall.stalled_ms();
    });
    EXPECT_GT(stalls.find(started.id())->stalled_ms(), 100'000);
    EXPECT_EQ((co_await finish(started)).result(), proto::DrainRecord::INCOMPLETE);
  });
}

TEST_F(StallsTest, ADrainIsPausedOnceTheStoreHasOutgrownItsCap) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    api::DrainRequest asked = request("r1-h01", "r2");
    asked.set_cap_bits_per_second(4'000'000);
    const api::Drain started = co_await start(asked);
    proto::ControlSettings control = coordinator().records().settings.all().begin()->second.record;
    control.set_rack("r1");
    co_await store_.put(coordinator().records().settings.key("new"), control.SerializeAsString());
    co_await eventually([&] {
      return control_->ledger.drains.find(started.id())->state() == proto::DrainRecord::PAUSED;
    });
  });
}

TEST_F(StallsTest, ADryRunNamesAReplicaThatNoHostCanTake) {
  test([&]() -> Task<> {
    for (const auto* place : {"r2-h03", "r3"}) co_await cordon(place);
    co_await drain("r1-h01", "r2");
    co_await cordon("r1");
    const std::string mirror = guest("r1-h01-g01").owner() == "r2-h01" ? "r2-h02" : "r2-h01";
    EXPECT_THAT(co_await obstacles(mirror), Contains(HasSubstr("r1-h01-g01: no other host")));
    co_await cordon("r3", false);
    EXPECT_THAT(co_await obstacles(mirror), IsEmpty());
  });
}

TEST_F(StallsTest, TheReplicaOfAGuestThatIsBeingDeletedHoldsUpNoDrain) {
  test([&]() -> Task<> {
    co_await drain("r1-h01", "r2");
    proto::GuestRecord deleted = guest("r1-h01-g01");
    const auto& holders = deleted.image().hosts();
    const std::string mirror = holders[holders[0] == deleted.owner() ? 1 : 0];
    racks_->set_away(deleted.owner(), true);
    deleted.set_state(proto::GuestRecord::DELETING);
    co_await store_.put(control_->ledger.guests.key("r1-h01-g01"), deleted.SerializeAsString());
    co_await eventually([&] { return !control_->ledger.guests_of(mirror).contains("r1-h01-g01"); });
    EXPECT_EQ(guest("r1-h01-g01").state(), proto::GuestRecord::DELETING);
  });
}

TEST_F(StallsTest, AnUnmanagedGuestIsForetoldAndHoldsUpNoOther) {
  test([&]() -> Task<> {
    proto::HostRecord host = *control_->ledger.hosts.find("r1-h01");
    host.add_unmanaged_guests("r1-h01-g02");
    co_await store_.put(control_->ledger.hosts.key(host.name()), host.SerializeAsString());
    EXPECT_THAT(co_await obstacles("r1"),
                Contains(HasSubstr("r1-h01-g02: Gangway cannot control")));
    const api::Drain started = co_await start(request("r1"));
    co_await eventually([&] { return guests_in("r1") == 1; });
    co_await says_it_waits_for(started, "r1-h01-g02: Gangway cannot control");
  });
}

}  // namespace
}  // namespace gangway::control

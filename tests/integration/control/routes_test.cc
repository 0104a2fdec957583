// Drains of chosen guests.
#include "control/state/routes.h"
#include "control/coordinator/record_gc.h"
#include "control/requests/vm_queries.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

api::DrainRequest move_of(const std::string& guest, const std::string& to) {
  api::DrainRequest request;
  request.add_guests(guest);
  request.add_to(to);
  return request;
}

TEST_F(DomainsTest, AMoveOutlastsItsCoordinatorAndKeepsOtherDrainsFromItsGuest) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    const api::Drain started = co_await start(move_of("web", kDestination));
    EXPECT_EQ((co_await start(move_of("web", kDestination))).id(), started.id());
    EXPECT_EQ(co_await failure_of(start(move_of("web", kThird))), Error::kConflict);
    EXPECT_EQ(co_await failure_of(start(request("r3"))), Error::kConflict);
    co_await depose();
    racks_->hold_orders = false;
    const api::Drain ended = co_await finish(started);
    EXPECT_EQ(ended.result(), proto::DrainRecord::DRAINED);
    EXPECT_FALSE(ended.safe_to_switch_off());
    EXPECT_EQ(vm().host(), kDestination);
  });
}

TEST_F(DomainsTest, AGuestThatMovesOftenPushesOutOnlyItsOwnHistory) {
  test([&]() -> Task<> {
    racks_->start_domain(kSource, "db", 2, kGuest);
    co_await look_at(kSource);
    co_await finish(co_await start(move_of("db", kDestination)));
    const api::Drain first = co_await finish(co_await start(move_of("web", kDestination)));
    for (int i = 0; i < 20; ++i) co_await finish(co_await start(move_of("web", kDestination)));
    for (int i = 0; i < 2; ++i) co_await gc_records(cluster());
    co_await eventually([&] { return cluster().records.moves_of(first.id()).empty(); });
    EXPECT_EQ(details_of(cluster(), "db").moves_size(), 1);
    EXPECT_TRUE(details_of(cluster(), "web").may_lack_older_moves());
  });
}

TEST_F(CoordinatorTest, TheGuestsOfAForgottenHostReturnToItsRack) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    co_await go_away("r1-h03");
    api::ForgetHost forget;
    forget.set_host("r1-h03");
    co_await cluster_api().forget_host(forget, "ada");
    api::DrainRequest back;
    back.add_return_to("r1");
    EXPECT_EQ((co_await finish(co_await start(back))).moves().guests(), 12);
    EXPECT_EQ(guests_in("r1"), 12);
  });
}

TEST_F(CoordinatorTest, AReturnNamesTheGuestOfAForgottenHostOfOneOfSeveralRacks) {
  test([&]() -> Task<> {
    co_await racks_->add_guests("r2", 1, kGuest);
    co_await coordinator().catch_up();
    api::DrainRequest both = request("r1");
    both.add_places("r2");
    co_await finish(co_await start(both));
    co_await go_away("r2-h03");
    api::ForgetHost forget;
    forget.set_host("r2-h03");
    co_await cluster_api().forget_host(forget, "ada");
    for (const auto& [rack, guests] : {std::pair("r1", 12), std::pair("r2", 2)}) {
      api::DrainRequest back;
      back.add_return_to(rack);
      const api::Drain done = co_await finish(co_await start(back));
      EXPECT_EQ(guests_in(rack), guests);
      EXPECT_EQ(done.result(), proto::DrainRecord::INCOMPLETE);
      EXPECT_THAT(done.refusals(), testing::ElementsAre(testing::ResultOf(
                                       [](auto& each) { return each.guest(); }, "r2-h03-g01")));
      for (const api::Straggler& each : done.refusals())
        EXPECT_THAT(each.reason(), testing::HasSubstr("r2-h03 has been forgotten"));
    }
  });
}

TEST_F(CoordinatorTest, AHostsOwnDrainCountsAfterItsCordonHasEndedWithItsRacks) {
  test([&]() -> Task<> {
    for (const auto* place : {"r1-h01", "r1"}) co_await drain(place, "r2");
    for (const auto* place : {"r1", "r1-h01"}) co_await cordon(place, false);
    api::DrainRequest back;
    back.add_return_to("r1-h01");
    co_await finish(co_await start(back));
    EXPECT_EQ(guests_in("r1-h01"), 4);
  });
}

TEST_F(CoordinatorTest, GuestsReturnFromWhereverLaterDrainsHaveTakenThem) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    co_await drain("r2", "r3");
    api::DrainRequest back;
    back.add_return_to("r1");
    EXPECT_EQ((co_await finish(co_await start(back))).moves().committed(), 12);
    const api::VmList list = guest_api().list_vms();
    for (const api::Vm& vm : list.vms()) EXPECT_THAT(vm.name(), testing::StartsWith(vm.host()));
  });
}

TEST_F(DomainsTest, ADrainIsKeptForAsLongAsItsCordon) {
  test([&]() -> Task<> {
    const api::Drain first = co_await drain(kSource, "r2");
    for (int i = 0; i < 21; ++i) co_await drain(kSource);
    co_await gc_records(cluster());
    api::DrainRequest back;
    back.add_return_to(kSource);
    co_await finish(co_await start(back));
    EXPECT_EQ(vm().host(), kSource);
    co_await eventually([&] { return cluster().ledger.drains.find(first.id()) == nullptr; });
  });
}

class ParkedGuestTest : public DomainsTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ByMoveOrReturn, ParkedGuestTest, testing::Bool());

TEST_P(ParkedGuestTest, OnceItIsHomeItStaysThereHoweverManyDrainsFollow) {
  test([&]() -> Task<> {
    co_await drain(kSource, "r2");
    co_await drain(kDestination, "r1");
    api::DrainRequest home, parking;
    home.add_return_to(kSource);
    parking.add_return_to(kDestination);
    if (GetParam()) {
      co_await cordon(kSource, false);
      home = move_of("web", kSource);
    }
    co_await finish(co_await start(home));
    for (int i = 0; i < 22; ++i) {
      co_await finish(co_await start(move_of("web", kSource)));
      co_await drain(kDestination);
      co_await gc_records(cluster());
    }
    EXPECT_LE(cluster().ledger.drains.all().size(), 2 * 20 + 3);
    co_await finish(co_await start(parking));
    EXPECT_EQ(vm().host(), kSource);
  });
}

TEST_F(DomainsTest, AMoveJoinsNoDrainThatHasFinishedWithItsGuest) {
  test([&]() -> Task<> {
    // It found web in its place, and is still open for another guest.
    proto::DrainRecord open;
    open.mutable_gang()->set_id("d-open");
    open.set_kind(proto::DrainRecord::MOVE_GUESTS);
    open.set_state(proto::DrainRecord::PAUSED);
    open.set_cap_bits_per_second(kDefaultCap);
    open.add_targets(kDestination);
    const api::Vm other = guest_api().list_vms().vms(0);
    for (const std::string& guest : {other.name(), std::string("web")}) {
      proto::DrainRecord::Route& route = *open.add_routes();
      route.set_guest(guest);
      route.set_destination(kDestination);
    }
    open.mutable_routes(0)->set_source(other.host());
    co_await store_.put(control_->ledger.drains.key("d-open"), open.SerializeAsString());
    const api::Drain started = co_await start(move_of("web", kDestination));
    EXPECT_NE(started.id(), "d-open");
    if (!HasFailure()) co_await finish(started);
    EXPECT_EQ(vm().host(), kDestination);
  });
}

TEST_F(CoordinatorTest, ARepeatedCordonStopsTheRequestsThatItOvertakes) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    api::DrainRequest back;
    back.add_return_to("r1");
    for (const bool is_return : {false, true}) {
      const auto repeat = [&]() -> Task<> { co_await cordon("r1"); };
      const auto lift = [&]() -> Task<> {
        if (is_return) {
          EXPECT_EQ(co_await failure_of(start(back)), Error::kConflict);
        } else {
          EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
        }
      };
      std::optional<Semaphore::Permit> turn = co_await coordinator().reconciler()->await_turn();
      TaskGroup requests;
      requests.start(repeat());
      for (int i = 0; i < 2; ++i) co_await drain_api().confirmed_list();  // which come after it
      co_await coordinator().reconciler()->cluster.term.settle_changes();
      requests.start(lift());
      co_await drain_api().confirmed_list();
      turn.reset();
      co_await requests.join();
      EXPECT_THAT(ledger::owners_of(coordinator().records().place("r1")),
                  testing::ElementsAre("ada"));
    }
  });
}

TEST_F(CoordinatorTest, NoMoreDrainsAreOpenedThanAHostWouldTake) {
  test([&]() -> Task<> {
    proto::DrainRecord paused;
    paused.set_state(proto::DrainRecord::PAUSED);
    paused.set_cap_bits_per_second(kDefaultCap);
    paused.add_places("r1");
    for (int i = 0; i < 250; ++i) {
      paused.mutable_gang()->set_id(fmt::format("d-{}", i));
      co_await store_.put(control_->ledger.drains.key(paused.gang().id()),
                          paused.SerializeAsString());
    }
    EXPECT_EQ(co_await failure_of(start(request("r2"))), Error::kConflict);
  });
}

}  // namespace
}  // namespace gangway::control

// Domains that go down are named: by the drain that is open, and in lists until they run again.
#include "losses_fixture.h"

namespace gangway::control {
namespace {

TEST_F(LossesTest, ALostDomainKeepsItsSize) {
  test([&]() -> Task<> {
    racks_->start_domain(kSource, "db", 2, kGuest).set_vcpus(4);
    co_await stored(2);
    co_await lose(kSource);
    co_await eventually([&] { return vm("db").state() == "stopped"; });
    EXPECT_EQ(vm("db").vcpus(), 4);
    EXPECT_EQ(vm("db").memory_bytes(), kGuest);
  });
}

TEST_F(LossesTest, ANewCoordinatorNamesADomainThatItHasNeverSeen) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_without_moves();
    co_await go_away(kSource);
    co_await depose();
    co_await confirm_off(kSource);
    const api::Drain ended = co_await finish(started);
    EXPECT_THAT(ended.lost(), ElementsAre(IsLoss("web", kSource, "")));
    EXPECT_EQ(ended.moves().lost(), 1);
    EXPECT_THAT((co_await drain("r3")).lost(), IsEmpty());
  });
}

TEST_F(LossesTest, ADomainThatItsUserHasStoppedIsNotLost) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_without_moves();
    racks_->start_domain(kSource, "db", 2, kGuest);
    co_await stored(2);
    racks_->libvirt(kSource).domains.erase(SimulatedRacks::uuid(1));
    co_await stored(1);
    co_await go_away(kSource);
    co_await depose();
    co_await confirm_off(kSource);
    EXPECT_THAT((co_await finish(started)).lost(), ElementsAre(IsLoss("db", kSource, "")));
  });
}

TEST_F(LossesTest, ADomainThatRunsAgainIsNamedButNotCounted) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_without_moves();
    racks_->start_domain(kSource, "db", 2, kGuest);
    co_await stored(2);
    co_await racks_->reboot(kSource);
    co_await eventually(
        [&] { return coordinator().reconciler()->progress(started.id()).lost_size() == 2; });
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await look_at(kThird);
    racks_->libvirt(kSource).domains.clear();
    const api::Drain ended = co_await finish(started);
    EXPECT_THAT(ended.lost(),
                ElementsAre(IsLoss("db", kSource, ""), IsLoss("web", kSource, kThird)));
    EXPECT_EQ(ended.moves().lost(), 1);
  });
}

TEST_F(LossesTest, AHostThatHasNeverListedItsDomainsIsNamed) {
  test([&]() -> Task<> {
    co_await stored(1);
    co_await go_away(kSource);
    co_await store_.put(cluster().records.rosters.key(kSource), "");  // as just after an upgrade
    co_await coordinator().catch_up();
    co_await depose();
    const api::Drain started = co_await start_without_moves();
    co_await confirm_off(kSource);
    EXPECT_THAT((co_await finish(started)).lost(), ElementsAre(IsLoss("", kSource, "")));
  });
}

TEST_F(LossesTest, ADeadHostsDomainStaysListedUntilItRunsAgain) {
  test([&]() -> Task<> {
    co_await lose(kSource);
    const api::EventList log = cluster_api().list_events({});
    EXPECT_EQ(log.events().rbegin()->kind(), "down");
    EXPECT_THAT(log.events().rbegin()->text(), HasSubstr("went down with it: web"));
    for (int term = 0; term < 2; ++term) {
      EXPECT_EQ(vm().state(), "stopped");
      EXPECT_EQ(vm().host(), kSource);
      EXPECT_EQ(co_await counted_as("stopped"), 1);
      co_await depose_and_load();
    }
    EXPECT_EQ(events("down"), 1);
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await eventually([&] { return cluster().rosters.of(kSource).lost().empty(); });
    EXPECT_EQ(vm().state(), "running");
    racks_->libvirt(kThird).domains.clear();  // its user stops it
    co_await eventually([&] { return vm().name().empty(); });
  });
}

TEST_F(LossesTest, ANewCoordinatorListsASilentHostsDomainAsUnknown) {
  test([&]() -> Task<> {
    co_await stored(1);
    co_await go_away(kSource);
    co_await depose_and_load();
    EXPECT_EQ(vm().state(), "unknown");
    EXPECT_EQ(co_await failure_of(forget("web")), Error::kConflict);
    co_await confirm_off(kSource);
    EXPECT_EQ(vm().state(), "stopped");
    co_await forget("web");
    EXPECT_EQ(co_await counted_as("stopped"), 0);
    co_await depose_and_load();
    EXPECT_EQ(vm().name(), "");
  });
}

class ResentForgetTest : public LossesTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(OfTheSameDomainOrANamesake, ResentForgetTest, testing::Values(1, 2));

TEST_P(ResentForgetTest, ItLeavesALaterLossInTheList) {
  test([&]() -> Task<> {
    co_await lose(kSource);
    co_await forget("web", 7);
    racks_->start_domain(kThird, "web", GetParam(), kGuest);
    co_await stored(1, kThird);
    co_await lose(kThird);
    EXPECT_EQ(vm().state(), "stopped");
    co_await forget("web", 7);
    EXPECT_EQ(vm().state(), "stopped");
    co_await forget("web", 8);
    EXPECT_EQ(vm().name(), "");
  });
}

TEST_F(LossesTest, ADomainThatHasSinceRunElsewhereDoesNotGoDownWithASilentHost) {
  test([&]() -> Task<> {
    co_await stored(1);
    co_await go_away(kSource);
    co_await depose_and_load();
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await stored(1, kThird);
    racks_->libvirt(kThird).domains.clear();
    co_await stored(0, kThird);
    co_await confirm_off(kSource);
    EXPECT_EQ(vm().name(), "");
  });
}

TEST_F(LossesTest, ADomainThatIsDownLeavesTheListWhenItsOwnHostUndefinesIt) {
  test([&]() -> Task<> {
    co_await stored(1);
    co_await go_away(kSource);
    co_await confirm_off(kSource);
    co_await reboot_away(kSource);
    define_web(kSource);
    racks_->set_away(kSource, false);
    co_await await_advice("`virsh start` on " + kSource);
    EXPECT_EQ(vm().state(), "stopped");
    cluster().rosters.step({.hosts = {kSource}});
    racks_->libvirt(kSource).domains.clear();
    co_await eventually([&] { return vm().name().empty(); });
  });
}

TEST_F(LossesTest, ADomainThatIsDownStaysListedWhenAnotherHostUndefinesItsCopy) {
  test([&]() -> Task<> {
    co_await lose(kSource);
    define_web(kThird);
    co_await await_advice("`virsh start` on " + kThird);
    cluster().rosters.step({.hosts = {kSource}});
    racks_->libvirt(kThird).domains.clear();
    co_await look_at(kThird);
    co_await eventually([&] { return vm().host() != kThird; });
    cluster().rosters.step({.hosts = {kSource}});
    EXPECT_EQ(vm().state(), "stopped");
  });
}

TEST_F(LossesTest, ANewCoordinatorDoesNotForgetAHostThatLastRanADomain) {
  test([&]() -> Task<> {
    co_await stored(1);
    co_await go_away(kSource);
    co_await depose_and_load();
    proto::HostRecord host = *cluster().ledger.hosts.find(kSource);
    host.set_machine(7);  // or any other would pass for it under a new name
    co_await put(cluster().ledger.hosts.key(kSource), host);
    api::ForgetHost request;
    request.set_host(kSource);
    request.set_has_left(true);
    EXPECT_EQ(co_await failure_of(cluster_api().forget_host(request, "ada")), Error::kConflict);
  });
}

TEST_F(LossesTest, ALossSaysIfItsHostWouldAutostartASecondCopy) {
  test([&]() -> Task<> {
    co_await lose(kSource);
    for (const uint32_t protocol : {8, 9}) {
      proto::HostRecord host = *cluster().ledger.hosts.find(kSource);
      host.set_protocol(protocol);
      co_await put(cluster().ledger.hosts.key(kSource), host);
      EXPECT_EQ(vm().last_error().find("may autostart") != std::string::npos, protocol == 8);
    }
  });
}

TEST_F(LossesTest, ADomainThatItsMoveHasLeftShutOffStaysListed) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    co_await lose(kDestination);
    co_await finish(started);
    co_await depose_and_load();
    EXPECT_EQ(vm().state(), "stopped");
    EXPECT_EQ(vm().host(), kSource);
    EXPECT_EQ(co_await counted_as("stopped"), 1);
  });
}

TEST_F(LossesTest, TheRostersOfADrainsHostsAreWrittenOnlyAfterItsEnd) {
  test([&]() -> Task<> {
    co_await stored(1);
    co_await stored(0, kDestination);
    const api::Drain started = co_await start_with_one_moved();
    EXPECT_EQ(cluster().records.rosters.find(kDestination)->active_size(), 0);
    co_await go_away(kDestination);
    co_await depose_and_load();
    EXPECT_EQ(vm().state(), "unknown");
    EXPECT_EQ(vm().host(), kDestination);
    racks_->set_away(kDestination, false);
    racks_->libvirt(kOther).domains.clear();
    co_await finish(started);
    co_await stored(0);
    co_await stored(1, kDestination);
  });
}

TEST_F(LossesTest, ADrainWaitsForADestinationThatHasJustFallenSilent) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_with_one_moved();
    racks_->set_still_listed(kDestination, true);
    racks_->set_away(kDestination, true);
    racks_->libvirt(kOther).domains.clear();
    co_await eventually([&] {
      return progress(started).waiting_for().starts_with(kDestination + ", which has taken web") ||
             progress(started).state() == proto::DrainRecord::FINISHED;
    });
    EXPECT_THAT(progress(started).unknown(), ElementsAre(IsLoss("web", kDestination, "")));
    racks_->set_away(kDestination, false);
    EXPECT_EQ((co_await finish(started)).moves().unknown(), 0);
  });
}

TEST_F(LossesTest, ADrainThatEndsBesideASilentDestinationNamesItsDomain) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_with_one_moved();
    co_await go_away(kDestination);
    api::UpdateDrain cancel;
    cancel.set_id(started.id());
    cancel.set_action(api::UpdateDrain::CANCEL);
    co_await drain_api().update_drain(cancel, "ada");
    const api::Drain ended = co_await finish(started);
    EXPECT_THAT(ended.unknown(), ElementsAre(IsLoss("web", kDestination, "")));
    EXPECT_EQ(ended.moves().unknown(), 1);
  });
}

}  // namespace
}  // namespace gangway::control

// A roster from before a restore or an upgrade keeps its domains listed, and proves none down.
#include "control/coordinator/record_gc.h"
#include "losses_fixture.h"

namespace gangway::control {
namespace {

// In the time that the store lacks, web has moved to kDestination, which is now silent.
class GapTest : public LossesTest, public testing::WithParamInterface<std::string_view> {
 protected:
  Task<> lose_history() {
    co_await stored(1);
    co_await stored(0, kDestination);
    co_await go_away(kSource);
    co_await go_away(kDestination);
    co_await depose_and_load();
    co_await put(cluster().ledger.former.key(GetParam()), proto::StoreMark());
    if (GetParam() == ledger::kRestoredAt) {
      co_await depose_and_load();
      co_await put(cluster().ledger.former.key(ledger::kAcceptedAt), proto::StoreMark());
    }
    cluster().rosters.step({});
  }
  Task<> reboot_source() {
    racks_->libvirt(kSource).domains.clear();
    co_await reboot_away(kSource);
    racks_->set_away(kSource, false);
    co_await eventually([&] { return cluster().inventory.knows(kSource); });
    co_await stored(0);
  }
};
INSTANTIATE_TEST_SUITE_P(RestoredOrOnlyAccepted, GapTest,
                         testing::Values(ledger::kRestoredAt, ledger::kAcceptedAt));

TEST_P(GapTest, ADomainIsNotDownWhileASilentHostMayHaveIt) {
  test([&]() -> Task<> {
    co_await lose_history();
    co_await reboot_source();
    for (int term = 0; term < 2; ++term) {
      EXPECT_EQ(vm().state(), "unknown");
      EXPECT_EQ(co_await counted_as("stopped"), 0);
      co_await await_advice(kDestination + " may run it");
      co_await depose_and_load();
    }
    EXPECT_EQ(events("down"), 0);
    racks_->start_domain(kDestination, "web", 1, kGuest);
    racks_->set_away(kDestination, false);
    co_await eventually([&] { return cluster().rosters.of(kSource).lost().empty(); });
    EXPECT_EQ(vm().host(), kDestination);
  });
}

TEST_P(GapTest, ItIsDownOnceEveryHostIsAccountedFor) {
  test([&]() -> Task<> {
    co_await lose_history();
    co_await confirm_off(kSource);
    EXPECT_EQ(vm().state(), "unknown");
    co_await confirm_off(kDestination);
    co_await eventually([&] { return vm().state() == "stopped"; });
  });
}

TEST_F(LossesTest, ADrainOfProtocol8KeepsItsLosses) {
  test([&]() -> Task<> {
    co_await racks_->add_libvirt(kOther);  // it keeps the drain open
    racks_->start_domain(kOther, "db", 2, kGuest);
    racks_->set_slow(kOther);
    co_await stored(1, kOther);
    const api::Drain started = co_await start_without_moves();
    co_await lose(kSource);
    co_await stored(0);
    proto::Roster old;  // with the fields that protocol 8 had
    old.add_lost()->set_guest("web");
    old.mutable_lost(0)->set_uuid(SimulatedRacks::uuid(1));
    const std::string name = started.id() + "." + kSource;
    etcd::Transaction upgrade;
    const auto& rosters = control_->coordinator.records().rosters;
    upgrade.writes[rosters.key(name)] = old.SerializeAsString();
    upgrade.writes[rosters.key(kSource)] = std::nullopt;
    co_await depose_with(upgrade);
    co_await eventually([&] { return vm().state() == "stopped"; });
    co_await gc_records(cluster());
    EXPECT_NE(rosters.find(name), nullptr);  // an old coordinator may yet be elected

    racks_->libvirt(kOther).domains.clear();
    const api::Drain ended = co_await finish(started);
    EXPECT_THAT(ended.lost(), testing::Contains(IsLoss("web", kSource, "")));
    co_await eventually([&] { return rosters.find(name) == nullptr; });
    co_await depose_and_load();
    co_await eventually([&] { return vm().state() == "stopped"; });
  });
}

}  // namespace
}  // namespace gangway::control

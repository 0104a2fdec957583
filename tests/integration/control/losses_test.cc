// A drain names the domains that go down while it runs.
#include "control/controllers/record_gc.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

MATCHER_P3(IsLoss, guest, host, runs_on, "") {
  return arg.guest() == guest && arg.source() == host && arg.destination() == runs_on;
}

class LossesTest : public DomainsTest {
 protected:
  Task<api::Drain> start_without_moves() {
    racks_->set_slow(kSource);
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await stored(started, 1);
    co_return started;
  }
  Task<> stored(api::Drain drain, int domains) {
    co_await eventually([&] {
      const proto::Roster* roster = cluster().records.rosters.find(drain.id() + "." + kSource);
      return roster != nullptr && roster->active_size() == domains;
    });
  }
};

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
    co_await gc_records(cluster());
    co_await eventually([&] { return cluster().records.rosters.all().empty(); });
  });
}

TEST_F(LossesTest, ADomainThatItsUserHasStoppedIsNotLost) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_without_moves();
    racks_->start_domain(kSource, "db", 2, kGuest);
    co_await stored(started, 2);
    racks_->libvirt(kSource).domains.erase(SimulatedRacks::uuid(1));
    co_await stored(started, 1);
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
    co_await stored(started, 2);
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
    co_await go_away(kSource);
    co_await depose();
    const api::Drain started = co_await start_without_moves();
    co_await confirm_off(kSource);
    EXPECT_THAT((co_await finish(started)).lost(), ElementsAre(IsLoss("", kSource, "")));
  });
}

}  // namespace
}  // namespace gangway::control

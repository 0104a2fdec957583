// What the coordinator does while guests run at their destinations, but their images are not
// synced.
#include <gmock/gmock.h>

#include "fixture.h"

namespace gangway::control {
namespace {

constexpr const char* kSource = "r1-h01";
constexpr const char* kName = "r1-h01-g01";

class UncommittedMovesTest : public CoordinatorTest {
 protected:
  Task<api::Drain> hand_all_over() {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request(kSource, "r2"));
    co_await eventually([&] { return guests_in("r2") == 4; });
    co_return started;
  }
  Task<api::Drain> sync_and_finish(api::Drain drain) {
    racks_->hold_syncs = false;
    return finish(std::move(drain));
  }
};

TEST_F(UncommittedMovesTest, KeepTheirDrainOpenUnderAnyCoordinator) {
  test([&]() -> Task<> {
    const api::Drain started = co_await hand_all_over();
    co_await depose();
    const auto progress = [&] { return drain_api().report(started.id()).drain(); };
    co_await eventually([&] { return !progress().waiting_for().empty(); });
    EXPECT_THAT(progress().waiting_for(), testing::HasSubstr("its image to be saved"));
    EXPECT_EQ(progress().moves().guests(), 4);
    EXPECT_EQ(progress().moves().moving(), 4);
    EXPECT_EQ(progress().moves().committed(), 0);
    EXPECT_EQ((co_await cluster_api().status()).images().images(), 0);

    const api::Drain done = co_await sync_and_finish(started);
    EXPECT_EQ(done.moves().committed(), 4);
    EXPECT_TRUE(done.safe_to_switch_off());
  });
}

TEST_F(UncommittedMovesTest, OutlastACancelledDrainWhichIsNotSafe) {
  test([&]() -> Task<> {
    const api::Drain started = co_await hand_all_over();
    api::UpdateDrain cancel;
    cancel.set_id(started.id());
    cancel.set_action(api::UpdateDrain::CANCEL);
    co_await drain_api().update_drain(cancel, "ada");
    const api::Drain cancelled = co_await finish(started);
    EXPECT_EQ(cancelled.moves().committed(), 0);
    EXPECT_FALSE(cancelled.safe_to_switch_off());

    const api::Drain again = co_await start(request(kSource));
    EXPECT_FALSE(again.safe_to_switch_off());
    EXPECT_TRUE((co_await sync_and_finish(again)).safe_to_switch_off());
    EXPECT_EQ(guest(kName).image().hosts_size(), 2);
  });
}

TEST_F(UncommittedMovesTest, CommitBeforeTheirGuestsLeaveAgain) {
  test([&]() -> Task<> {
    const api::Drain first = co_await hand_all_over();
    const api::Drain second = co_await start(request("r2", "r3"));
    EXPECT_EQ((co_await sync_and_finish(first)).moves().committed(), 4);
    const api::Drain done = co_await finish(second);
    EXPECT_EQ(done.moves().committed(), 4);
    EXPECT_EQ(done.moves().aborted(), 0);
    EXPECT_TRUE(done.safe_to_switch_off());
  });
}

TEST_F(UncommittedMovesTest, AGuestReturnsToItsSourceUnlessItHasWrittenToADisk) {
  test([&]() -> Task<> {
    racks_->with_writable_disk = {kName};
    const api::Drain started = co_await hand_all_over();
    for (const auto* host : {"r2-h01", "r2-h02", "r2-h03"}) co_await racks_->reboot(host);
    co_await eventually([&] { return events("restored") == 3 && events("rebooted") == 1; });
    const api::Drain done = co_await sync_and_finish(started);
    EXPECT_EQ(done.moves().aborted(), 4);
    EXPECT_EQ(done.moves().committed(), 3);
    EXPECT_TRUE(done.safe_to_switch_off());
  });
}

TEST_F(UncommittedMovesTest, APruneKeepsTheSourcesInstanceIfTheDestinationHasJustGone) {
  test([&]() -> Task<> {
    co_await hand_all_over();
    racks_->set_away(guest(kName).owner(), true);
    api::PruneImages prune;
    prune.add_guests(kName);
    EXPECT_EQ(co_await failure_of(guest_api().prune_images(prune, "ada")), Error::kConflict);
    EXPECT_TRUE(guest(kName).has_uncommitted());
  });
}

TEST_F(UncommittedMovesTest, OnlyANamedPruneGivesUpTheImage) {
  test([&]() -> Task<> {
    const api::Drain started = co_await hand_all_over();
    EXPECT_EQ((co_await prune_all()).images(), 0);
    api::PruneImages prune;
    prune.add_guests(kName);
    EXPECT_EQ((co_await guest_api().prune_images(prune, "ada")).images(), 1);
    const api::Drain done = co_await sync_and_finish(started);
    EXPECT_EQ(done.moves().aborted(), 1);
    EXPECT_EQ(guests_in("r2"), 4);
  });
}

}  // namespace
}  // namespace gangway::control

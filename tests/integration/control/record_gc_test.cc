// What the coordinator says and does once old records have been removed.
#include "control/coordinator/record_gc.h"

#include "control/coordinator/reconciler.h"
#include "fixture.h"

namespace gangway::control {
namespace {

class RecordGcTest : public CoordinatorTest {
 protected:
  Task<api::Pruned> prune_older_than(double seconds) {
    api::PruneImages request;
    request.set_older_than_seconds(seconds);
    return guest_api().prune_images(request, "ada");
  }
  Task<> set_made(std::string name, int64_t unix_ms, bool is_true = true) {
    proto::GuestRecord record = guest(name);
    record.mutable_image()->set_made_unix_ms(unix_ms);
    if (is_true) {
      record.mutable_image()->set_made_clock_ms(control_->ledger.clock_ms() -
                                                (gangway::unix_ms() - unix_ms));
    }
    co_await store_.put(control_->ledger.guests.key(name), record.SerializeAsString());
  }
  Task<> collect() {
    co_await coordinator().catch_up();
    co_await gc_records(coordinator().reconciler()->cluster);
  }
};

TEST_F(RecordGcTest, AnImageKeepsItsAgeWhenItsMoveIsForgotten) {
  test([&]() -> Task<> {
    const api::Drain first = co_await drain("r1-h01", "r2");
    co_await cordon("r1-h01", false);  // a drain is kept for as long as its cordon
    for (int i = 0; i < 20; ++i) co_await drain("r3-h01");
    co_await eventually([&] { return coordinator().records().moves_of(first.id()).empty(); });
    EXPECT_EQ((co_await prune_older_than(3600)).images(), 0);

    co_await set_made("r1-h01-g01", unix_ms() - 2h / 1ms);
    co_await set_made("r1-h01-g02", 0);
    const api::Pruned pruned = co_await prune_older_than(3600);
    EXPECT_EQ(pruned.images(), 1);
    EXPECT_EQ(pruned.of_unknown_age(), 1);
    EXPECT_FALSE(guest("r1-h01-g01").has_image());
  });
}

TEST_F(RecordGcTest, AClockThatWasBehindMakesNoImageOld) {
  test([&]() -> Task<> {
    co_await drain("r1-h01", "r2");
    co_await set_made("r1-h01-g01", unix_ms() - 3h / 1ms, /*is_true=*/false);
    EXPECT_EQ((co_await prune_older_than(3600)).images(), 0);
  });
}

TEST_F(RecordGcTest, ADrainsRestartsOutlastTenThousandLaterEvents) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r1-h01"));
    co_await racks_->reboot("r1-h01");
    co_await eventually([&] { return events("rebooted") == 4; });
    racks_->hold_moves = false;
    co_await finish(started);

    const auto& table = coordinator().records().events;
    for (uint64_t sequence = 1'000'000; sequence < 1'010'000;) {
      etcd::Transaction transaction;
      for (int i = 0; i < 125; ++i) table.put(transaction, event_name(sequence++), 0, {});
      co_await store_.etcd().transact(transaction, kTimeout);
    }
    co_await collect();
    EXPECT_EQ(drain_api().report(started.id()).restarts_size(), 4);
  });
}

}  // namespace
}  // namespace gangway::control

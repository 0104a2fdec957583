#include "rack/admission.h"

#include <gmock/gmock.h>

namespace gangway::rack {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr double kCap = 250e6;  // bytes a second

class Admissions : public testing::Test {
 protected:
  // Each order is from a host of its own to a host of its own, and in one of `racks` by halves.
  Admissions() { sync_request_.set_cap_bits_per_second(8 * kCap); }
  void order(int count, int racks = 1) {
    sync_request_.clear_orders();
    for (int i = 0; i < count; ++i) {
      proto::MoveOrder& order = *sync_request_.add_orders();
      order.set_id(1 + i);
      order.set_core_bytes(kGiB);
      order.set_source("s" + std::to_string(1 + i));
      order.set_destination("d" + std::to_string(1 + i));
      order.set_destination_rack(std::to_string(i * racks / count));
    }
  }
  proto::MoveOrder& order_of(int id) { return *sync_request_.mutable_orders(id - 1); }
  size_t admit_all() {
    admission_.set_orders(sync_request_);
    while (admission_.admit(now_) != nullptr) continue;
    return admission_.running().size();
  }
  void tell(uint64_t id, double share_left, bool bulk_done = false, std::string source = "") {
    proto::MoveProgress progress;
    progress.set_id(id);
    progress.set_share_left(share_left);
    progress.set_bulk_done(bulk_done);
    admission_.note_progress(progress, source.empty() ? order_of(id).source() : source);
  }
  double priority(uint64_t id) { return admission_.priority(id, order_of(id).source()); }
  // Each move could use `share` of the uplink. Returns how many run in the end.
  size_t run_ticks(int ticks, double share) {
    for (int tick = 1; tick <= ticks; ++tick) {
      now_ += Admission::kTick;
      const double wanted = admit_all() * share;
      admission_.observe(std::max(0.0, (wanted - 1) / share), std::min(wanted, 1.0));
      if (tick % 10 == 0) admission_.finished(admission_.running().begin()->first, now_);
    }
    return admit_all();
  }

  proto::SyncRack sync_request_;
  Admission admission_;
  Time now_ = Time() + 1h;
};

TEST_F(Admissions, StartAFewAtFirstAndSpreadThemOverRacksAndHosts) {
  order(8, 2);
  order_of(2).set_source(order_of(1).source());
  EXPECT_EQ(admit_all(), 4);
  for (const uint64_t id : {1, 3, 5, 6}) EXPECT_TRUE(admission_.running().contains(id)) << id;
}

TEST_F(Admissions, FillTheUplinkWithinThreeTicksAndFollowItsNeeds) {
  order(100);
  EXPECT_GE(run_ticks(3, 0.1), 10);
  EXPECT_THAT(run_ticks(100, 0.1), AllOf(Ge(11), Le(16)));
  EXPECT_LE(run_ticks(200, 1), 4);
}

TEST_F(Admissions, HaveABoundWhenHostsCannotFillTheUplink) {
  order(100);
  EXPECT_EQ(run_ticks(100, 0.001), 21);
}

TEST_F(Admissions, DoNotLetOneSlowHostTakeEveryMove) {
  order(100);
  for (int id = 1; id <= 90; ++id) order_of(id).set_destination("slow");
  EXPECT_EQ(run_ticks(9, 0.001), 8 + 10);
}

TEST_F(Admissions, ReplaceAMoveThatHasOnlyItsRoundsLeft) {
  order(100);
  admit_all();
  tell(1, 0, true, "another host");
  EXPECT_EQ(admit_all(), 4);
  tell(1, 0, true);
  EXPECT_EQ(admit_all(), 5);
}

TEST_F(Admissions, StartTheNextMoveBeforeTheOthersRunOutOfPages) {
  order(100);
  for (int id = 1; id <= 100; ++id) order_of(id).set_uuid("a domain");
  admit_all();
  for (const uint64_t id : {1, 2, 3, 4}) tell(id, 0.1);
  EXPECT_EQ(admit_all(), 5);
}

TEST_F(Admissions, DoNotTakeDomainsThatAreStartingForSlowOnes) {
  order(100);
  for (int id = 1; id <= 100; ++id) order_of(id).set_uuid("a domain");
  EXPECT_EQ(run_ticks(6, 0.001), 4);
  EXPECT_EQ(run_ticks(6, 0.001), 8);
}

TEST_F(Admissions, GiveASourceAThirdLargeDomainOnlyIfItHasCoresLeft) {
  order(10);
  for (proto::MoveOrder& each : *sync_request_.mutable_orders()) {
    each.set_uuid("a domain");
    each.set_source("one");
    each.set_host_seconds(100);  // so it is critical
  }
  EXPECT_EQ(admit_all(), 2);
  for (const uint64_t id : {1, 2}) tell(id, 0.9);
  admission_.note_busy("one");
  EXPECT_EQ(run_ticks(4, 0.001), 2);
  EXPECT_EQ(run_ticks(1, 0.001), 3);
}

TEST_F(Admissions, GiveABusyDestinationItsNextLargeDomainJustInTime) {
  order(10);
  for (proto::MoveOrder& each : *sync_request_.mutable_orders()) {
    each.set_uuid("a domain");
    each.set_destination("one");
    each.set_destination_is_busy(true);
    each.set_host_seconds(100);
  }
  EXPECT_EQ(run_ticks(2, 0.001), 2);
  for (const uint64_t id : {1, 2}) tell(id, 0.5);
  EXPECT_EQ(run_ticks(9, 0.001), 2);
  tell(1, 0.1);  // about one tick's worth, and it took two to start
  EXPECT_EQ(admit_all(), 3);
}

TEST_F(Admissions, BoundTheMovesOfAHostEvenIfNoneOfThemEnds) {
  order(100);
  for (int id = 1; id <= 100; ++id) order_of(id).set_source("one");
  for (int round = 0; round < 5; ++round) {
    admit_all();
    for (const auto& [id, move] : admission_.running()) tell(id, 0, true);
  }
  EXPECT_EQ(admit_all(), 8);
}

TEST_F(Admissions, StartACriticalMoveBeyondTheLimitAndServeItFirst) {
  order(10);
  order_of(10).set_host_seconds(7);  // as long again for mirroring, and a margin
  EXPECT_EQ(admit_all(), 4) << "the uplink needs 43 s";
  tell(1, 0);
  EXPECT_EQ(admit_all(), 5);
  EXPECT_GT(priority(10), 0.3);
  EXPECT_EQ(priority(2), 0);
  EXPECT_EQ(admission_.priority(10, "another host"), 0);
}

TEST_F(Admissions, ServeAFastWriterFirstHoweverLittleItHasLeft) {
  order(10);
  order_of(2).set_write_bytes_per_second(kCap / 4);
  admit_all();
  tell(2, 0.1);
  admit_all();
  EXPECT_EQ(priority(2), 1);
}

TEST_F(Admissions, CountTheMovesThatHaveNotBeenOrderedYet) {
  order(10);
  order_of(10).set_host_seconds(30);
  sync_request_.set_unordered_bytes(200 * kCap);
  EXPECT_EQ(admit_all(), 4);
}

TEST_F(Admissions, HoldBackOnlyAnotherHeavyWriterForAHeavyWriter) {
  order(5);
  for (const int id : {1, 2}) order_of(id).set_write_bytes_per_second(kCap / 2);
  EXPECT_EQ(admit_all(), 4);
  EXPECT_FALSE(admission_.running().contains(2));
  admission_.finished(1, now_);
  admit_all();
  EXPECT_TRUE(admission_.running().contains(2));
}

TEST_F(Admissions, StartHeavyWritersTogetherIfTheirHostsAreWhatLimitsThem) {
  order(10);
  for (const int id : {1, 2}) {
    order_of(id).set_write_bytes_per_second(kCap / 2);
    order_of(id).set_host_seconds(20);
  }
  admit_all();
  EXPECT_TRUE(admission_.running().contains(1) && admission_.running().contains(2));
}

TEST_F(Admissions, DoNotRepeatAnOrderBeforeTheCoordinatorCanHaveWithdrawnIt) {
  order(1);
  EXPECT_EQ(admit_all(), 1);
  admission_.finished(1, now_);
  EXPECT_EQ(admit_all(), 0);
  now_ += 10s;
  EXPECT_EQ(admit_all(), 1);
}

TEST_F(Admissions, LetAWithdrawnOrderRunOn) {
  order(2);
  admit_all();
  order(0);
  EXPECT_EQ(admit_all(), 2);
  EXPECT_FALSE(admission_.idle());
}

}  // namespace
}  // namespace gangway::rack

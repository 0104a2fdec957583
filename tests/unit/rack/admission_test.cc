#include "rack/admission.h"

#include <gmock/gmock.h>

#include <set>

namespace gangway::rack {
namespace {

class Admissions : public testing::Test {
 protected:
  // Each order is from a host of its own to a host of its own, and in one of `racks` by halves.
  void order(int count, int racks = 1, uint64_t core_bytes = kGiB) {
    std::vector<proto::MoveOrder> orders(count);
    for (int i = 0; i < count; ++i) {
      orders[i].set_id(1 + i);
      orders[i].set_core_bytes(core_bytes);
      orders[i].set_source(std::to_string(i));
      orders[i].set_destination(std::to_string(i));
      orders[i].set_destination_rack(std::to_string(i * racks / count));
    }
    admission_.set_orders(orders, 2'000'000'000);
  }
  size_t admit_all() {
    while (admission_.admit(now_) != nullptr) continue;
    return admission_.running().size();
  }
  size_t wane_all() {
    for (const auto& [id, order] : admission_.running()) admission_.waning(id, order.source());
    return admit_all();
  }
  // Each move could use `share` of the uplink, and all together no more than `bottleneck`.
  size_t limit_after_a_while(double share, double bottleneck) {
    size_t least = SIZE_MAX;
    for (int tick = 0; tick < 400; ++tick) {
      now_ += Admission::kTick;
      const double wanted = admit_all() * share;
      admission_.observe(bottleneck < 1 ? 0 : std::max(0.0, (wanted - 1) / share),
                         std::min(wanted, bottleneck));
      if (tick % 3 == 0) admission_.finished(admission_.running().begin()->first, false, now_);
      if (tick >= 300) least = std::min(least, admission_.limit());
    }
    return least;
  }

  Admission admission_;
  Time now_ = Time() + 1h;
};

TEST_F(Admissions, GiveOneHeavyWriterTheTurnUntilItsMoveEnds) {
  order(3);
  admit_all();
  EXPECT_TRUE(admission_.take_turn(1, "another host")) << "but it takes nothing";
  EXPECT_TRUE(admission_.take_turn(2, "1"));
  EXPECT_FALSE(admission_.take_turn(1, "0"));
  EXPECT_TRUE(admission_.take_turn(2, "1"));
  admission_.finished(2, false, now_);
  EXPECT_TRUE(admission_.take_turn(1, "0"));
  EXPECT_FALSE(admission_.take_turn(3, "2"));
}

TEST_F(Admissions, StartAFewAtFirstAndSpreadThemOverRacks) {
  order(8, 2);
  EXPECT_EQ(admit_all(), admission_.limit());
  EXPECT_LT(admission_.limit(), 8);
  std::set<std::string> racks;
  for (const auto& [id, order] : admission_.running()) racks.insert(order.destination_rack());
  EXPECT_EQ(racks.size(), 2);
}

TEST_F(Admissions, StartMoreAtFirstIfEachIsShortButNotIfSendersOnlyWait) {
  order(100, 1, 25'000'000);
  EXPECT_EQ(admit_all(), 6);
  EXPECT_GE(limit_after_a_while(0.2, 0.5), 6);
  EXPECT_LE(limit_after_a_while(1, 1), 4);
}

TEST_F(Admissions, LetAFewShortMovesMakeWayAsTheyWaneUntilAPauseOverruns) {
  order(100, 1, 25'000'000);
  admit_all();
  admission_.waning(1, "another host");
  EXPECT_EQ(admit_all(), 6);
  EXPECT_EQ(wane_all(), 12);
  EXPECT_EQ(wane_all(), 14);
  EXPECT_EQ(wane_all(), 14);
  for (uint64_t id = 1; id <= 14; ++id) admission_.finished(id, id == 1, now_);
  EXPECT_EQ(admit_all(), 4);
  EXPECT_EQ(wane_all(), 4);
}

TEST_F(Admissions, LetAMoveThatWanedAmongTooManyMakeWayOnceOneOfThoseEnds) {
  order(100, 1, 25'000'000);
  admit_all();
  wane_all();
  ASSERT_EQ(wane_all(), 14);
  admission_.finished(1, false, now_);
  EXPECT_EQ(admit_all(), 14);
}

TEST_F(Admissions, CountALongMoveUntilItEnds) {
  order(100);
  const size_t at_first = admit_all();
  EXPECT_EQ(wane_all(), at_first);
}

TEST_F(Admissions, GrowUntilTheUplinkIsFullAndNoFurther) {
  order(100);
  EXPECT_THAT(limit_after_a_while(0.1, 1), testing::AllOf(testing::Ge(10), testing::Le(16)));
}

TEST_F(Admissions, DoNotGrowWhenMoreMovesWouldNotHelp) {
  order(100);
  EXPECT_LE(limit_after_a_while(0.2, 0.5), 6);
}

TEST_F(Admissions, ShrinkAfterAnOverrunButNeverToNothing) {
  order(100);
  const size_t at_first = admit_all();
  for (int i = 0; i < 10; ++i) {
    admission_.finished(admission_.running().begin()->first, true, now_);
    EXPECT_GE(admit_all(), 1);
  }
  EXPECT_LT(admit_all(), at_first);
}

TEST_F(Admissions, DoNotRepeatAnOrderBeforeTheCoordinatorCanHaveWithdrawnIt) {
  order(1);
  EXPECT_EQ(admit_all(), 1);
  admission_.finished(1, false, now_);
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

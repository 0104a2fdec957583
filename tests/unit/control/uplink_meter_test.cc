#include "control/fleet/uplink_meter.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

class MeterTest : public testing::Test {
 protected:
  static constexpr uint64_t kCap = 800'000'000;

  MeterTest() {
    report_.set_term(1);
    meter_.note(report_, 0, now_);
  }

  // A quarter of a second, in which that share of the cap is sent.
  api::Uplink send_heartbeat(uint64_t cap, double share) {
    report_.set_bytes_out(report_.bytes_out() + share * cap / 8 / 4);
    meter_.note(report_, cap, now_ += 250ms);
    api::Uplink uplink;
    meter_.add_totals(uplink);
    meter_.add_rates(uplink);
    return uplink;
  }

  Time now_{1h};
  proto::RackReport report_;
  UplinkMeter meter_;
};

TEST_F(MeterTest, TrafficIsComparedWithTheCapOfItsOwnTime) {
  for (const uint64_t cap : {kCap, kCap / 10, 10 * kCap}) {
    for (int i = 0; i < 6; ++i) EXPECT_NEAR(send_heartbeat(cap, 0.9).share_of_cap(), 0.9, 1e-6);
  }
}

TEST_F(MeterTest, ACapThatIsPassedIsShownAsPassed) {
  EXPECT_NEAR(send_heartbeat(kCap, 1.5).share_of_cap(), 1.5, 1e-6);
}

TEST_F(MeterTest, AnAbsurdCounterGivesARateThatFitsItsField) {
  report_.set_bytes_out(1ULL << 60);
  report_.set_bytes_in(1ULL << 60);
  const api::Uplink uplink = send_heartbeat(kCap, 0);
  EXPECT_EQ(uplink.out_bits_per_second(), 1e18);
  EXPECT_EQ(uplink.in_bits_per_second(), 1e18);
}

TEST_F(MeterTest, RatesForgetAfterASecondAndTotalsOutlastALeader) {
  EXPECT_EQ(send_heartbeat(kCap, 1).out_bits_per_second(), kCap);
  report_.set_term(2);
  report_.clear_bytes_out();
  for (int i = 0; i < 3; ++i) send_heartbeat(kCap, 0.5);
  const api::Uplink uplink = send_heartbeat(kCap, 0.5);
  EXPECT_EQ(uplink.out_bits_per_second(), kCap / 2);
  EXPECT_EQ(uplink.bytes_out(), 3 * kCap / 8 / 4);
}

}  // namespace
}  // namespace gangway::control

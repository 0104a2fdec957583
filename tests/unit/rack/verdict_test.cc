#include "rack/health/verdict.h"

#include <gmock/gmock.h>

namespace gangway::rack {
namespace {

using proto::NOT_SLOW;
using proto::SLOW_CORES;
using proto::SLOW_DISK;
using proto::SLOW_LINK;

// Plays the monitor. Speeds are shares of the neighbours', and work always waits for `busy_`.
class VerdictTest : public testing::Test {
 protected:
  void run_for(Duration length) {
    for (const Time end = now_ + length; now_ < end; now_ += 200ms) {
      for (const proto::Slowness resource : Verdict::kResources) {
        if (!verdict_.wants_probe(resource, busy_.contains(resource), now_)) continue;
        const proto::Slowness before = verdict_.slowness();
        verdict_.note_probe(resource, speeds_[resource], 1, now_);
        changes_ += verdict_.slowness() != before;
        ++probes_;
      }
    }
  }

  Verdict verdict_;
  Time now_{1h};
  std::map<proto::Slowness, double> speeds_{{SLOW_CORES, 1}, {SLOW_DISK, 1}, {SLOW_LINK, 1}};
  std::set<proto::Slowness> busy_;
  int changes_ = 0;
  int probes_ = 0;
};

TEST_F(VerdictTest, AHostWhoseWorkNeverWaitsIsNotProbed) {
  speeds_[SLOW_DISK] = 0.01;
  run_for(1min);
  EXPECT_EQ(probes_, 0);
}

TEST_F(VerdictTest, ASlowResourceIsNamedWithinASecond) {
  for (const proto::Slowness resource : Verdict::kResources) {
    verdict_ = {};
    speeds_[resource] = 0.3;
    busy_ = {resource};
    run_for(1s);
    EXPECT_EQ(verdict_.slowness(), resource);
    speeds_[resource] = 1;
  }
}

TEST_F(VerdictTest, TooFewCoresAreNotTakenForASlowLink) {
  speeds_[SLOW_CORES] = speeds_[SLOW_LINK] = 0.05;
  busy_ = {SLOW_LINK};
  run_for(1s);
  EXPECT_EQ(verdict_.slowness(), SLOW_CORES);
  EXPECT_EQ(changes_, 1);
}

TEST_F(VerdictTest, OneBadProbeIsNotEnough) {
  speeds_[SLOW_DISK] = 0;
  busy_ = {SLOW_DISK};
  run_for(200ms);
  speeds_[SLOW_DISK] = 1;
  run_for(1min);
  EXPECT_EQ(changes_, 0);
}

TEST_F(VerdictTest, WhenAllAreSlowNoneIsAndProbesBecomeRare) {
  speeds_[SLOW_CORES] = 0.5;
  busy_ = {SLOW_CORES};
  run_for(10min);
  EXPECT_EQ(changes_, 0);
  EXPECT_LT(probes_, 80);
}

TEST_F(VerdictTest, NeighboursThatGotNothingDoneProveNothing) {
  for (int probe = 0; probe < 3; ++probe) verdict_.note_probe(SLOW_DISK, 0, 0, now_);
  EXPECT_EQ(verdict_.slowness(), NOT_SLOW);
}

TEST_F(VerdictTest, AnIdleHostStaysSlowUntilItsProbesSayOtherwise) {
  speeds_[SLOW_LINK] = 0.1;
  busy_ = {SLOW_LINK};
  run_for(1s);
  busy_ = {};
  speeds_[SLOW_LINK] = 0.4;  // enough not to become slow, but too little to recover
  run_for(1min);
  EXPECT_EQ(verdict_.slowness(), SLOW_LINK);
  speeds_[SLOW_LINK] = 1;
  run_for(5s);
  EXPECT_EQ(verdict_.slowness(), NOT_SLOW);
}

TEST_F(VerdictTest, AHostThatIsSlowOnlyWhileItHasWorkSeldomChanges) {
  busy_ = {SLOW_DISK};
  for (int step = 0; step < 3000; ++step) {
    speeds_[SLOW_DISK] = verdict_.slowness() == NOT_SLOW ? 0.1 : 1;
    run_for(200ms);
  }
  EXPECT_LT(changes_, 30);  // in ten minutes
}

}  // namespace
}  // namespace gangway::rack

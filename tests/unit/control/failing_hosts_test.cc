#include "control/drain/failing_hosts.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

using proto::MoveRecord;

class Failing : public testing::Test {
 protected:
  void decide(const std::string& guest, MoveRecord::Outcome outcome = MoveRecord::ABORTED,
              MoveRecord::AbortCause cause = MoveRecord::FAULT) {
    MoveRecord move;
    move.set_guest(guest);
    move.set_source("source");
    move.set_destination("host");
    move.set_outcome(outcome);
    move.set_abort_cause(cause);
    hosts_.note_decided(move, now_);
  }
  bool fails() const { return hosts_.contains("host", now_); }

  FailingHosts hosts_;
  Time now_ = Time() + 1h;
};

TEST_F(Failing, TakesTwoGuestsInARow) {
  decide("a");
  decide("a");
  decide("b", MoveRecord::ABORTED, MoveRecord::PAUSE);
  decide("c", MoveRecord::REDIRECTED);
  decide("d", MoveRecord::COMMITTED);
  decide("e");
  EXPECT_FALSE(fails());
  decide("f");
  decide("g", MoveRecord::COMMITTED);  // which began before the trouble
  EXPECT_TRUE(fails());
}

TEST_F(Failing, LastsLongerEachTime) {
  decide("a");
  decide("b");
  now_ += 11s;
  EXPECT_FALSE(fails());
  decide("c");
  now_ += 11s;
  EXPECT_TRUE(fails());
}

TEST_F(Failing, IsExcusedByTheLossOfTheSource) {
  decide("a");
  decide("b");
  hosts_.excuse("another");
  EXPECT_TRUE(fails());
  hosts_.excuse("source");
  EXPECT_FALSE(fails());
}

TEST_F(Failing, AHangIsJudgedByOtherMoves) {
  hosts_.note_waiting("host", 1min, kGiB, now_);
  hosts_.note_begun(2s);
  hosts_.note_waiting("host", 5s, kGiB, now_);
  hosts_.note_waiting("host", 1min, 1024 * kGiB, now_);
  EXPECT_FALSE(fails());
  hosts_.note_waiting("host", 7s, kGiB, now_);
  EXPECT_TRUE(fails());
}

}  // namespace
}  // namespace gangway::control

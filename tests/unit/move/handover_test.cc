#include "ledger/rules/handover.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::ledger {
namespace {

using proto::GuestRecord;
using proto::MoveRecord;

constexpr InstanceId kInstance{1};
constexpr MoveId kMove{2};
constexpr InstanceId kNewInstance = instance_made_by(kMove);
const Self kSource{"a", "boot"};
const Self kDestination{"b", "boot"};

class Handovers : public testing::Test {
 protected:
  Handovers() {
    record_.mutable_definition()->set_name("guest");
    record_.set_owner("a");
    record_.set_boot_id("boot");
    record_.set_instance(kInstance);
    record_.mutable_move()->set_id(kMove);
    record_.mutable_move()->set_destination("b");
  }

  RunDecision ask(const Handover& end, const Self& self) {
    const Effect effect = apply(record_, end.request(), {self.host, "boot", decided_.has_value()});
    if (effect.guest) record_ = *effect.guest;
    if (effect.move) decided_ = effect.move;
    return end.on_answer(record_);
  }
  void send_root_and_verify() {
    proto::Image image;
    image.add_wanted("b");
    ASSERT_TRUE(source_.mark_root_sent());
    ASSERT_TRUE(destination_.verified(image));
  }

  GuestRecord record_;
  std::optional<MoveRecord> decided_;
  Handover source_{kSource, "guest", kMove, kInstance};
  Handover destination_{kDestination, "guest", kMove, kNewInstance};
};

TEST_F(Handovers, HandoverThatComesFirstWins) {
  send_root_and_verify();
  destination_.give_up(MoveRecord::FAULT, "too late to matter");
  EXPECT_EQ(ask(destination_, kDestination), RunDecision::kRun);
  EXPECT_EQ(ask(source_, kSource), RunDecision::kKeep);
  EXPECT_EQ(ask(destination_, kDestination), RunDecision::kRun) << "asking again changes nothing";
  record_ = *end_first_sync(record_, {"b"}, 0).guest;
  record_ = *end_source_check(record_, MoveRecord::CHECKED, 0).guest;
  EXPECT_EQ(ask(source_, kSource), RunDecision::kKeep) << "nobody has said that it runs";
  record_ = *end_wait_for_resume(record_, 0).guest;
  EXPECT_EQ(ask(source_, kSource), RunDecision::kEnd);
}

TEST_F(Handovers, AbortThatComesFirstWinsWithItsFirstReason) {
  send_root_and_verify();
  source_.give_up(MoveRecord::PAUSE, "first");
  source_.give_up(MoveRecord::FAULT, "second");
  EXPECT_EQ(ask(source_, kSource), RunDecision::kRun);
  EXPECT_EQ(ask(destination_, kDestination), RunDecision::kEnd);
  EXPECT_EQ(decided_->abort_cause(), MoveRecord::PAUSE);
  EXPECT_EQ(decided_->reason(), "first");
}

TEST_F(Handovers, AbortWhoseReasonIsNotUnicodeStillReachesTheLedger) {
  source_.give_up(MoveRecord::FAULT, Error(Error::kFailed, "opening {}", "caf\xe9.img").what());
  EXPECT_TRUE(proto::ChangeGuest().ParseFromString(source_.request().SerializeAsString()));
}

TEST_F(Handovers, NeitherEndActsAloneOnceTheRootIsSent) {
  send_root_and_verify();
  for (Handover* end : {&source_, &destination_}) {
    end->give_up(MoveRecord::FAULT, "silence");
    EXPECT_EQ(end->local_decision(), RunDecision::kWait);
    EXPECT_EQ(end->on_answer(record_), RunDecision::kWait) << "the move is still open";
  }
}

TEST_F(Handovers, EndThatGaveUpBeforeTheRootNeverGoesOn) {
  source_.give_up(MoveRecord::FAULT, "silence");
  destination_.give_up(MoveRecord::FAULT, "silence");
  EXPECT_EQ(source_.local_decision(), RunDecision::kRun);
  EXPECT_EQ(destination_.local_decision(), RunDecision::kEnd);
  EXPECT_FALSE(source_.mark_root_sent());
  EXPECT_FALSE(destination_.verified({}));
  EXPECT_TRUE(destination_.request().has_abort());
}

TEST_F(Handovers, CopyRunsOnlyIfTheRecordNamesItsInstanceHostAndBoot) {
  EXPECT_EQ(may_run(record_, kSource, kInstance), RunDecision::kWait);
  EXPECT_EQ(may_run(record_, kDestination, kNewInstance), RunDecision::kWait);
  record_.clear_move();
  EXPECT_EQ(may_run(record_, kSource, kInstance), RunDecision::kRun);
  EXPECT_EQ(may_run(record_, kSource, kNewInstance), RunDecision::kEnd);
  EXPECT_EQ(may_run(record_, kDestination, kInstance), RunDecision::kEnd);
  EXPECT_EQ(may_run(record_, {"a", "a later boot"}, kInstance), RunDecision::kEnd);
  for (const auto state : {GuestRecord::STOPPED, GuestRecord::FAILED, GuestRecord::DELETING,
                           GuestRecord::BOOTING, GuestRecord::RESTORING}) {
    record_.set_state(state);
    EXPECT_NE(may_run(record_, kSource, kInstance), RunDecision::kRun);
  }
}

}  // namespace
}  // namespace gangway::ledger

#include "control/roll/roll_api.h"
#include "domains_fixture.h"
#include "support/twin_writes.h"

namespace gangway::control {
namespace {

using api::Roll;
using testing::ElementsAre;
using testing::HasSubstr;

// Plays `gangway roll`, whose commands and checks all succeed.
class RollTest : public CoordinatorTest {
 protected:
  explicit RollTest(int store_members = 1) : CoordinatorTest(store_members) {}

  RollApi rolls() { return RollApi(coordinator()); }

  Task<> start_client(std::vector<std::string> racks) {
    request_.mutable_racks()->Assign(racks.begin(), racks.end());
    request_.set_runner(random_id());
    roll_ = co_await rolls().start(request_, actor_);
    next_.Clear();
    next_.set_id(roll_.id());
    next_.set_runner(request_.runner());
  }

  Task<> advance() {
    roll_ = co_await rolls().advance(next_, actor_);
    next_.clear_outcomes();
    for (const Roll::Rack& rack : roll_.racks()) {
      if (rack.name() == roll_.run_now()) {
        EXPECT_EQ(guests_in(rack.name()), 0);
        commands_.push_back(rack.name());
        next_.add_running(rack.name());
      } else if (rack.step() != Roll::Rack::CHECKING) {
        continue;
      }
      api::AdvanceRoll::Outcome& outcome = *next_.add_outcomes();
      outcome.set_rack(rack.name());
      outcome.set_step(rack.step());
    }
  }

  Task<> advance_to_the_end() {
    for (; roll_.state() == Roll::RUNNING; co_await sleep(10ms)) co_await advance();
  }

  const std::vector<std::string> all_ = {"r1", "r2", "r3"};
  std::string actor_ = "ada";
  api::RollRequest request_;
  api::AdvanceRoll next_;
  Roll roll_;
  std::vector<std::string> commands_;
};

TEST_F(RollTest, EndsAndLogsEachStepOnceIfTheStoreGetsWritesTwice) {
  test([&]() -> Task<> {
    const TwinWrites twins;
    co_await start_client(all_);
    // The command, too, asks again if a slow store has left the coordinator's cache behind.
    while (const auto error = co_await try_await(advance_to_the_end())) {
      if (!std::string_view(error->what()).starts_with("this control host has the ledger only"))
        throw Error(*error);
    }
    EXPECT_EQ(roll_.state(), Roll::DONE);
    EXPECT_EQ(commands_, all_);
    co_await cordon("r1-h01");
    co_await cordon("r1-h01", false);
    std::multiset<std::string> events;
    for (const auto& [name, event] : coordinator().records().events.readable())
      events.insert(event.record.kind() + " " + event.record.subject() + " " + event.record.text());
    for (const std::string& event : events) {
      if (event.starts_with("roll") || event.starts_with("uncordon"))
        EXPECT_EQ(events.count(event), 1) << event;
    }
    EXPECT_GT(twins.count(), 0);
  });
}

TEST_F(RollTest, TheNextRackIsStagedIntoThoseThatAreDoneWhileTheCommandRuns) {
  test([&]() -> Task<> {
    const std::vector<std::string> order{"r3", "r2", "r1"};
    co_await start_client(order);
    for (; commands_.size() < 2; co_await sleep(10ms)) co_await advance();
    const auto outcomes = next_.outcomes();
    next_.clear_outcomes();
    co_await advance();
    const std::string staging = roll_.racks(2).staging();
    co_await eventually(
        [&] { return coordinator().reconciler()->progress(staging).staged().ready(); });
    *next_.mutable_outcomes() = outcomes;
    co_await advance_to_the_end();
    EXPECT_THAT(roll_.racks(2).drains(), ElementsAre(staging));
    EXPECT_EQ(guests_in("r3"), 12);
  });
}

TEST_F(RollTest, GuestsThatWillReturnFirstAreNotStagedWithTheNextRack) {
  test([&]() -> Task<> {
    co_await racks_->add_guests("r2", 1, kGuest);
    co_await cordon("r3");
    const std::vector<std::string> order{"r1", "r2"};
    request_.set_return_guests(true);
    co_await start_client(order);
    for (; commands_.empty(); co_await sleep(10ms)) co_await advance();
    EXPECT_EQ(guests_in("r2"), 15);
    co_await cordon("r3", false);
    next_.clear_outcomes();
    co_await advance();
    const auto staged = [&] {
      return coordinator().reconciler()->progress(roll_.racks(1).staging()).staged();
    };
    co_await eventually([&] { return staged().ready(); });
    EXPECT_EQ(staged().guests(), 3);
    EXPECT_EQ(racks_->staged_on.size(), 3);
  });
}

// A rack that it finds empty may have been drained by a roll of the store that was lost.
TEST_F(RollTest, AfterARestoreItsReturnVouchesOnlyForRacksThatItFoundInService) {
  test([&]() -> Task<> {
    proto::StoreMark accepted;
    accepted.set_store(1);
    co_await store_.put(control_->ledger.former.key(ledger::kAcceptedAt),
                        accepted.SerializeAsString());
    co_await coordinator().catch_up();
    request_.set_return_guests(true);
    const std::vector<std::string> order{"r1", "r3"};
    co_await start_client(order);
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.racks(0).step(), Roll::Rack::DONE);
    EXPECT_EQ(roll_.racks(1).step(), Roll::Rack::RETURNING);
    EXPECT_THAT(roll_.racks(1).failure(), HasSubstr("has not found every guest"));
  });
}

TEST_F(RollTest, ItsStagingIsCancelledWithItAndCanBeLeftOut) {
  test([&]() -> Task<> {
    const std::vector<std::string> order{"r3", "r1"};
    request_.set_return_guests(true);
    for (const bool without : {true, false}) {
      request_.set_without_staging(without);
      co_await start_client(order);
      for (commands_.clear(); commands_.empty(); co_await sleep(10ms)) co_await advance();
      next_.clear_outcomes();
      co_await advance();
      const Names& open = coordinator().records().open_stagings();
      EXPECT_EQ(open.empty(), without);
      api::CancelRoll id;
      id.set_ended(true);
      id.set_id(roll_.id());
      co_await rolls().cancel(id, "ada");
      co_await eventually([&] { return open.empty(); });
    }
  });
}

TEST_F(RollTest, FortyFullRacksTakeLittleMoreThanOneMoveForEachGuest) {
  test([&]() -> Task<> {
    for (const std::string& rack : all_) co_await cordon(rack);
    std::vector<std::string> racks;
    for (int i = 0; i < 40; ++i) {
      racks.push_back(fmt::format("s{:02}", i));
      co_await racks_->add_rack(racks.back(), 2, 10 * kGuest);
      co_await racks_->add_guests(racks.back(), 9, kGuest);
    }
    co_await control_->ledger.cache.catch_up();
    co_await eventually([&] { return racks_->cap(racks.back()) > 0; });
    request_.set_at_once(2);
    co_await start_client(racks);
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE) << roll_.stopped_because();
    EXPECT_THAT(commands_, testing::UnorderedElementsAreArray(racks));
    EXPECT_LE(roll_.moves().committed(), 1.1 * 40 * 18);
    RecordProperty("moves", static_cast<int>(roll_.moves().committed()));
  });
}

TEST_F(RollTest, ACommandIsAllowedOnlyWhileItsRackIsSafe) {
  test([&]() -> Task<> {
    co_await racks_->add_libvirt("r1-h01");
    co_await start_client(all_);
    while (roll_.run_now().empty()) co_await advance();
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
    // That reply is lost, and somebody starts a domain before the request is repeated.
    next_.clear_running();
    next_.clear_outcomes();
    racks_->start_domain("r1-h01", "web", 1, kGuest);
    co_await advance_to_the_end();
    EXPECT_THAT(commands_, ElementsAre("r1"));
    EXPECT_THAT(roll_.stopped_because(), HasSubstr("not safe"));
  });
}

TEST_F(RollTest, OnlyTheLatestClientAdvancesIt) {
  test([&]() -> Task<> {
    co_await start_client(all_);
    const api::AdvanceRoll earlier = next_;
    co_await start_client(all_);
    EXPECT_EQ(co_await failure_of(rolls().advance(earlier, "ada")), Error::kConflict);
    EXPECT_EQ(co_await failure_of(start_client(std::vector(1, all_[0]))), Error::kConflict);
  });
}

TEST_F(RollTest, ARepeatKeepsItsOwnCapAndThatWhichItsOpenDrainWasGiven) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    request_.mutable_drain()->set_cap_bits_per_second(kDefaultCap / 4);
    co_await start_client(all_);
    while (roll_.racks(0).drain().empty()) co_await advance();
    api::UpdateDrain update;
    update.set_id(roll_.racks(0).drain());
    update.set_action(api::UpdateDrain::SET_CAP);
    update.set_cap_bits_per_second(kDefaultCap / 2);
    co_await drain_api().update_drain(update, "ada");
    EXPECT_EQ(co_await failure_of(start_client(all_)), std::nullopt);
    request_.mutable_drain()->set_cap_bits_per_second(kDefaultCap / 8);
    EXPECT_EQ(co_await failure_of(start_client(all_)), Error::kConflict);
    request_.clear_drain();
    co_await start_client(all_);
    racks_->hold_orders = false;
    co_await advance_to_the_end();
    const auto cap_of = [&](const Roll::Rack& rack) {
      return coordinator().reconciler()->record_of(rack.drains(0)).cap_bits_per_second();
    };
    EXPECT_EQ(cap_of(roll_.racks(0)), kDefaultCap / 2);
    EXPECT_EQ(cap_of(roll_.racks(1)), kDefaultCap / 4);
  });
}

TEST_F(RollTest, ARepeatKeepsItsLimitOnSlowdown) {
  test([&]() -> Task<> {
    request_.mutable_drain()->set_max_slowdown(0.3);
    co_await start_client(all_);
    request_.clear_drain();
    co_await start_client(all_);
    co_await advance_to_the_end();
    const std::string last = roll_.racks(2).drains(0);
    EXPECT_EQ(coordinator().reconciler()->record_of(last).gang().max_slowdown(), 0.3);
  });
}

TEST_F(RollTest, NoRackIsStartedThatWouldEndTooLate) {
  test([&]() -> Task<> {
    request_.mutable_drain()->set_cap_bits_per_second(2'000'000);
    request_.set_until_seconds(60);
    co_await start_client(all_);
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.cause(), Roll::WINDOW);
    EXPECT_FALSE(coordinator().records().place("r1").cordoned());
    request_.mutable_drain()->set_cap_bits_per_second(1'000'000'000);
    request_.set_until_seconds(3600);
    co_await start_client(all_);
    co_await advance_to_the_end();
    EXPECT_EQ(commands_, all_);
  });
}

TEST_F(RollTest, ItLeavesTheCordonOfADrainThatCameMeanwhile) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[0]));
    while (commands_.empty()) co_await advance();
    EXPECT_TRUE((co_await drain("r1")).safe_to_switch_off());
    co_await depose();
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
    EXPECT_THAT(roll_.racks(0).cordoned_for(), ElementsAre("ada"));
    api::DrainRequest back;
    back.add_return_to("r1");
    EXPECT_EQ(co_await failure_of(drain_api().start_drain(back, "bob")), Error::kConflict);
    EXPECT_TRUE(coordinator().records().place("r1").cordoned());
  });
}

TEST_F(RollTest, ACancelledRollHoldsItsRackUntilItsCommandHasEnded) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[0]));
    while (commands_.empty()) co_await advance();
    const api::AdvanceRoll its_end = next_;
    api::CancelRoll cancel;
    cancel.set_id(roll_.id());
    co_await rolls().cancel(cancel, "bob");
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
    co_await start_client(all_);
    co_await advance();
    EXPECT_EQ(roll_.racks(0).step(), Roll::Rack::WAITING);
    EXPECT_THAT(roll_.racks(0).waiting_for(), HasSubstr("--ended"));
    co_await rolls().advance(its_end, "ada");
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
  });
}

TEST_F(RollTest, ARebootStaysDueThroughAFailureARepeatAndACancellation) {
  test([&]() -> Task<> {
    request_.set_await_reboot(true);
    co_await start_client(std::vector(1, all_[0]));
    while (commands_.empty()) co_await advance();
    next_.mutable_outcomes(0)->set_failure("has failed with status 255");
    co_await advance_to_the_end();
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
    request_.set_await_reboot(false);
    EXPECT_EQ(co_await failure_of(start_client(std::vector(1, all_[0]))), Error::kConflict);
    request_.add_rerun("r1");
    co_await start_client(std::vector(1, all_[0]));
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
    while (commands_.size() < 2) co_await advance();
    co_await advance();
    EXPECT_THAT(roll_.racks(0).waiting_for(), HasSubstr("has not rebooted"));
    api::CancelRoll cancel;
    cancel.set_id(roll_.id());
    co_await rolls().cancel(cancel, "bob");
    co_await depose();
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
    cancel.set_ended(true);
    co_await rolls().cancel(cancel, "bob");
    co_await cordon("r1", false);
  });
}

class SecondTryTest : public RollTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(OfTheSameRollOrANewOne, SecondTryTest, testing::Bool());

TEST_P(SecondTryTest, AColleagueWhoTakesItOverLeavesTheCordonOfTheFirst) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[0]));
    while (commands_.empty()) co_await advance();
    next_.mutable_outcomes(0)->set_failure("has failed with status 1");
    co_await advance_to_the_end();
    api::CancelRoll cancel;
    cancel.set_id(roll_.id());
    if (GetParam()) co_await rolls().cancel(cancel, "ada");
    co_await racks_->add_guests("r1", 1, kGuest);
    co_await control_->ledger.cache.catch_up();
    racks_->hold_orders = true;
    co_await start_client(std::vector(1, all_[0]));
    co_await advance();
    EXPECT_EQ(roll_.racks(0).step(), Roll::Rack::DRAINING);
    actor_ = "bob";
    co_await start_client(std::vector(1, all_[0]));
    racks_->hold_orders = false;
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
    EXPECT_THAT(roll_.racks(0).cordoned_for(), ElementsAre("ada"));
  });
}

TEST_F(RollTest, ARebootBeforeTheCommandIsNotTheCommandsReboot) {
  test([&]() -> Task<> {
    request_.set_await_reboot(true);
    request_.add_no_reboot("r3-h01");
    request_.add_no_reboot("r3-h03");
    co_await start_client(std::vector(1, all_[2]));
    while (commands_.empty()) co_await advance();
    // That reply is lost, and a host reboots before the request is repeated.
    next_.clear_running();
    next_.clear_outcomes();
    co_await racks_->reboot("r3-h02");
    for (; commands_.size() < 2; co_await sleep(10ms)) co_await advance();
    co_await advance();
    EXPECT_EQ(roll_.racks(0).waiting_for(), "r3-h02 has not rebooted");
    co_await racks_->reboot("r3-h02");
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
  });
}

TEST_F(RollTest, AShutdownThatAFailedCommandHasScheduledHoldsItsRack) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[0]));
    while (commands_.empty()) co_await advance();
    racks_->going_down.insert("r1-h01");
    next_.mutable_outcomes(0)->set_failure("has failed with status 1");
    co_await advance_to_the_end();
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
  });
}

class LateShutdownTest : public RollTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(InTheOldBootOrANewOne, LateShutdownTest, testing::Bool());

TEST_P(LateShutdownTest, ItHoldsItsRackOnceTheRollHasSeenIt) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[0]));
    while (commands_.empty()) co_await advance();
    if (GetParam()) co_await racks_->reboot("r1-h01");
    request_.add_ran("r1");
    co_await start_client(std::vector(1, all_[0]));
    racks_->going_down.insert("r1-h01");
    do {
      co_await sleep(10ms);
      co_await advance();
    } while (roll_.racks(0).waiting_for().ends_with("does not answer"));
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kConflict);
    racks_->going_down.clear();
    co_await racks_->reboot("r1-h01");
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
  });
}

TEST_F(RollTest, AHostThatIsSilentAfterTheCommandHoldsItsRackUntilItAnswers) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[2]));
    while (commands_.empty()) co_await advance();
    co_await go_away("r3-h02");
    co_await advance();
    EXPECT_EQ(roll_.racks(0).waiting_for(), "r3-h02 does not answer");
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    racks_->set_away("r3-h02", false);
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
  });
}

TEST_F(RollTest, AShutdownThatIsScheduledDuringTheCheckHoldsItsRack) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[2]));
    while (roll_.racks(0).step() != Roll::Rack::CHECKING) co_await advance();
    racks_->going_down.insert("r3-h02");
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.stopped_because(), "r3: r3-h02 is about to go down");
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
  });
}

TEST_P(LateShutdownTest, AHostThatFallsSilentInTheCheckHoldsItsRack) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[2]));
    while (commands_.empty()) co_await advance();
    if (GetParam()) co_await racks_->reboot("r3-h02");
    while (roll_.racks(0).step() != Roll::Rack::CHECKING) co_await advance();
    racks_->going_down.insert("r3-h02");
    co_await go_away("r3-h02");
    co_await advance();
    EXPECT_EQ(roll_.racks(0).waiting_for(), "r3-h02 does not answer");
    racks_->set_away("r3-h02", false);
    while (roll_.racks(0).waiting_for().ends_with("does not answer")) {
      co_await sleep(10ms);
      co_await advance();
    }
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    racks_->going_down.clear();
    co_await racks_->reboot("r3-h02");
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
  });
}

TEST_F(RollTest, ARackIsHeldUntilItsCheckHasEndedEvenIfTheRollIsCancelled) {
  test([&]() -> Task<> {
    for (const bool orders_reboot : {false, true}) {
      co_await start_client(std::vector(1, all_[2]));
      while (roll_.racks(0).step() != Roll::Rack::CHECKING) co_await advance();
      EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
      api::CancelRoll cancel;
      cancel.set_id(roll_.id());
      co_await rolls().cancel(cancel, "bob");
      EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
      if (orders_reboot) racks_->going_down.insert("r3-h02");
      co_await advance();
      EXPECT_EQ(co_await failure_of(cordon("r3", false)) == Error::kConflict, orders_reboot);
    }
  });
}

TEST_F(RollTest, ARepeatCordonsARackAgainBeforeItsCheck) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[2]));
    while (roll_.racks(0).step() != Roll::Rack::CHECKING) co_await advance();
    next_.mutable_outcomes(0)->set_failure("has failed with status 1");
    co_await advance_to_the_end();
    co_await cordon("r3", false);
    racks_->going_down.insert("r3-h02");
    co_await start_client(std::vector(1, all_[2]));
    co_await advance();
    EXPECT_TRUE(coordinator().records().place("r3").cordoned());
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    racks_->going_down.clear();
    co_await racks_->reboot("r3-h02");
    co_await advance_to_the_end();
    EXPECT_FALSE(coordinator().records().place("r3").cordoned());
  });
}

TEST_F(RollTest, AHostThatWasSilentAsTheRollStoppedIsAskedAgain) {
  test([&]() -> Task<> {
    co_await start_client(std::vector(1, all_[2]));
    while (commands_.empty()) co_await advance();
    co_await go_away("r3-h02");
    next_.mutable_outcomes(0)->set_failure("has failed with status 1");
    co_await advance_to_the_end();
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    racks_->set_away("r3-h02", false);
    co_await eventually([&] { return coordinator().reconciler()->cluster.racks.live("r3-h02"); });
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), std::nullopt);
  });
}

TEST_F(RollTest, ARackIsSafeOnlyWithEverySpellingOfItsName) {
  test([&]() -> Task<> {
    for (const char* rack : {"1-11", "11-1", "row1", "r10"})
      co_await racks_->add_rack(rack, 1, kGuest);
    EXPECT_TRUE((co_await drain("1-11")).safe_to_switch_off());
    const api::Drain first = co_await drain("r1");
    EXPECT_TRUE(first.safe_to_switch_off());
    co_await racks_->add_rack("rack-01", 1, kGuest);
    api::WatchDrain watch;
    watch.set_id(first.id());
    EXPECT_THAT((co_await drain_api().watch_drain(watch)).not_safe_because(), HasSubstr("rack-01"));
    const std::vector<std::string> order{"r2", "r1"};
    EXPECT_EQ(co_await failure_of(start_client(order)), Error::kConflict);
    api::DrainRequest request;
    request.add_places("r1");
    EXPECT_EQ(co_await failure_of(drain_api().plan_drain(request)), Error::kConflict);
    request.add_places("rack-01");
    const api::Drain both = co_await drain_api().start_drain(request, "ada");
    EXPECT_TRUE((co_await finish(both)).safe_to_switch_off());
  });
}

class SecondControlHostTest : public RollTest {
 protected:
  SecondControlHostTest() : RollTest(3) {}

  void start_control_host(const proto::ControlSettings& control, const Settings& settings) {
    auto& network =
        StoreCluster::forever<net::Network>(store_.credentials(1), control.address(), kTimeout);
    auto& ledger = StoreCluster::forever<ledger::Ledger>(store_.connect(1));
    auto& election = StoreCluster::forever<ledger::Election>(ledger, proto::CoordinatorRecord());
    StoreCluster::forever<Coordinator>(network, ledger, election, settings);
    network.listen();
  }
};

TEST_F(SecondControlHostTest, ItsScheduledShutdownHoldsItsRack) {
  test([&]() -> Task<> {
    const Settings settings{.system_root = store_.disk(1) / "system"};
    create_directories(Path(settings.system_root) / "run/systemd/shutdown/scheduled");
    proto::ControlSettings control;
    control.set_address(store_.address(21001));
    control.set_rack("r3");
    control.set_boot_id("old");
    start_control_host(control, settings);
    co_await store_.put(coordinator().records().settings.key("c1"), control.SerializeAsString());
    co_await start_client(std::vector(1, all_[2]));
    for (; roll_.state() == Roll::RUNNING; co_await sleep(10ms)) {
      co_await advance();
      if (roll_.racks(0).waiting_for() == "c1 has not rebooted") break;
    }
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
  });
}

class ControlHostRollTest : public SecondControlHostTest,
                            public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(InEitherSpelling, ControlHostRollTest, testing::Bool());

TEST_P(ControlHostRollTest, TheRebootOfAControlHostIsAwaitedToo) {
  test([&]() -> Task<> {
    proto::ControlSettings control;
    control.set_address(store_.address(21001));
    control.set_rack(GetParam() ? "rack03" : "r3");
    control.set_boot_id("old");
    start_control_host(control, {.system_root = store_.disk(1) / "system"});
    const std::string key = coordinator().records().settings.key("c1");
    co_await store_.put(key, control.SerializeAsString());
    request_.set_await_reboot(true);
    for (const auto& host : coordinator().records().hosts_in("r3")) request_.add_no_reboot(host);
    co_await start_client(std::vector(1, all_[2]));
    while (commands_.empty()) co_await advance();
    co_await advance();
    EXPECT_EQ(roll_.racks(0).waiting_for(), "c1 has not rebooted");
    control.set_boot_id("new");
    co_await store_.put(key, control.SerializeAsString());
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.state(), Roll::DONE);
  });
}

TEST_F(RollTest, ATimeOfDayThatHasPassedOnTheWayStartsNoRack) {
  test([&]() -> Task<> {
    request_.set_until_seconds(3600);
    request_.set_until_unix_ms(unix_ms() - 1);
    co_await start_client(all_);
    co_await advance_to_the_end();
    EXPECT_EQ(roll_.cause(), Roll::WINDOW);
    EXPECT_THAT(commands_, ElementsAre());
  });
}

TEST_F(RollTest, AFailedCommandCountsAsWorkAndAPauseDoesNotCountAsDraining) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    co_await start_client(all_);
    while (roll_.racks(0).drain().empty()) co_await advance();
    api::UpdateDrain update;
    update.set_id(roll_.racks(0).drain());
    update.set_action(api::UpdateDrain::PAUSE);
    co_await drain_api().update_drain(update, "ada");
    co_await sleep(200ms);
    update.set_action(api::UpdateDrain::RESUME);
    racks_->hold_orders = false;
    const api::Drain ended = co_await finish(co_await drain_api().update_drain(update, "ada"));
    while (commands_.empty()) co_await advance();
    co_await sleep(200ms);
    next_.mutable_outcomes(0)->set_failure("has failed");
    co_await advance_to_the_end();
    EXPECT_LT(roll_.racks(0).drain_seconds(), ended.elapsed_seconds() - 0.15);
    EXPECT_GT(roll_.racks(0).work_seconds(), 0.15);
  });
}

TEST_F(RollTest, ARepeatCountsTheWaitForHostsSoFar) {
  test([&]() -> Task<> {
    request_.set_await_reboot(true);
    co_await start_client(std::vector(1, all_[2]));
    while (roll_.racks(0).step() != Roll::Rack::BOOTING) co_await advance();
    const double before = roll_.racks(0).work_seconds();
    co_await sleep(200ms);  // the length of that wait
    co_await start_client(std::vector(1, all_[2]));
    EXPECT_GT(roll_.racks(0).work_seconds(), before + 0.19);
  });
}

}  // namespace
}  // namespace gangway::control

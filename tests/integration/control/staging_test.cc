#include "control/requests/staging_api.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;
using proto::StagePass;
using testing::HasSubstr;

constexpr uint64_t kLowCap = 100'000'000;

class StagingTest : public CoordinatorTest {
 protected:
  static api::StageRequest staging_of(const std::string& place, const std::string& to = "") {
    api::StageRequest request;
    request.add_places(place);
    if (!to.empty()) request.add_to(to);
    request.set_cap_bits_per_second(kLowCap);
    return request;
  }
  Task<api::Drain> begin(api::StageRequest request) {
    co_return co_await StagingApi(coordinator()).start(request, "ada");
  }
  api::Drain progress(const api::Drain& staging) {
    return coordinator().reconciler()->progress(staging.id());
  }
  Task<api::Drain> until_ready(api::Drain staging) {
    co_await eventually([&] { return progress(staging).staged().ready(); });
    co_return progress(staging);
  }
  Task<api::Drain> stage(api::StageRequest request) {
    co_return co_await until_ready(co_await begin(request));
  }
  Task<api::Drain> hold(api::StageRequest request) {
    racks_->hold_passes = true;
    const api::Drain staging = co_await begin(request);
    co_await eventually([&] { return racks_->passes() == 4; });
    co_return staging;
  }
  Task<api::Drain> update(const api::Drain& staging, api::UpdateDrain::Action action) {
    api::UpdateDrain request;
    request.set_id(staging.id());
    request.set_action(action);
    request.set_cap_bits_per_second(2 * kLowCap);
    return drain_api().update_drain(request, "ada");
  }
  Task<> restart_daemon(std::string host) {
    const Time before = now();
    racks_->restart_daemon(host);
    co_await eventually(
        [&] { return coordinator().reconciler()->cluster.racks.health(host).left > before; });
  }
  const DrainRecord& record(const api::Drain& drain) {
    return *control_->ledger.drains.find(drain.id());
  }
};

TEST_F(StagingTest, ARepeatIsAnsweredOnlyOnceTheRacksHaveItsLowerCap) {
  test([&]() -> Task<> {
    api::StageRequest request = staging_of("r1", "r2");
    co_await hold(request);
    request.set_cap_bits_per_second(kLowCap / 2);
    const api::Drain staging = co_await begin(request);
    EXPECT_EQ(racks_->cap("r1"), kLowCap / 2);
    EXPECT_EQ(racks_->cap("r2"), kLowCap / 2);
    racks_->hold_passes = false;
    co_await until_ready(staging);
  });
}

TEST_F(StagingTest, ARoundTakesInTheGuestsThatHaveComeSinceItWasPlanned) {
  test([&]() -> Task<> {
    api::StageRequest request = staging_of("r1", "r2");
    request.add_places("r3");
    const api::Drain staging = co_await hold(request);
    co_await racks_->add_guests("r3", 1, kGuest);
    co_await eventually([&] { return guests_in("r3") > 0; });
    racks_->hold_passes = false;
    const api::Staged staged = (co_await until_ready(staging)).staged();
    EXPECT_EQ(staged.staged_guests(), guests_in("r1") + guests_in("r3"));
  });
}

TEST_F(StagingTest, AStagingIsNoDrain) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await stage(staging_of("r1", "r2"));
    EXPECT_EQ(staging.staged().staged_guests(), 12);
    EXPECT_EQ(staging.staged().memory_bytes(), 12 * kGuest);
    EXPECT_EQ(guests_in("r1"), 12);
    EXPECT_FALSE(coordinator().records().cordoned("r1-h01"));
    EXPECT_EQ(coordinator().reconciler()->cluster.free_memory("r2-h01"), kHost);
    const api::Status status = co_await cluster_api().status();
    EXPECT_TRUE(status.open_drains().empty());
    EXPECT_THAT(status.open_stagings(), testing::ElementsAre(staging.id()));
    co_await eventually([&] { return racks_->cap("r1") == kDefaultCap; });
    api::DrainRequest back;
    back.add_return_to("r1");
    EXPECT_EQ(co_await failure_of(start(back)), Error::kNotFound);

    co_await cordon("r3");
    const api::Drain of_empty_rack = co_await stage(staging_of("r3"));
    EXPECT_FALSE(of_empty_rack.safe_to_switch_off());
    co_await update(of_empty_rack, api::UpdateDrain::CANCEL);
    EXPECT_FALSE((co_await finish(of_empty_rack)).safe_to_switch_off());
  });
}

TEST_F(StagingTest, GangsHaveTheSameFingerprintsOnlyWhileTheyAreOpenTogether) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await stage(staging_of("r1", "r3"));
    const proto::Gang first = record(staging).gang();
    api::DrainRequest asked = request("r2");
    asked.add_to("r3");
    const api::Drain drain = co_await start(asked);
    EXPECT_NE(drain.id(), staging.id());
    EXPECT_EQ(record(drain).gang().secret(), first.secret());
    EXPECT_GE(record(drain).gang().fingerprint_bytes(), first.fingerprint_bytes());

    co_await finish(drain);
    co_await update(staging, api::UpdateDrain::CANCEL);
    co_await finish(staging);
    EXPECT_NE(record(co_await begin(staging_of("r1", "r3"))).gang().secret(), first.secret());
  });
}

TEST_F(StagingTest, TheNextDrainAdoptsTheGangAndThePlacementUnderAnotherCoordinator) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await stage(staging_of("r1", "r3"));
    const DrainRecord staged = record(staging);
    co_await depose();
    const api::Plan plan = co_await drain_api().plan_drain(request("r1"));
    EXPECT_EQ(plan.staging(), staging.id());
    EXPECT_GE(plan.staged_bytes(), 0.99 * (plan.memory_bytes() - plan.zero_bytes()));
    EXPECT_LT(plan.core_bytes(), plan.memory_bytes() / 20);

    racks_->hold_orders = true;
    api::DrainRequest asked = request("r1");
    asked.set_request_id(7);
    const api::Drain started = co_await start(asked);
    EXPECT_EQ(started.id(), staging.id());
    EXPECT_EQ(record(started).vault_key(), staged.vault_key());
    EXPECT_EQ(record(started).gang().secret(), staged.gang().secret());
    EXPECT_EQ(started.cap_bits_per_second(), kDefaultCap);
    racks_->hold_orders = false;
    const api::Drain ended = co_await finish(started);
    EXPECT_TRUE(ended.safe_to_switch_off());
    EXPECT_EQ(ended.staged().pages().wire_bytes(), 12);
    for (const auto& [name, host] : racks_->staged_on) EXPECT_EQ(guest(name).owner(), host);
    EXPECT_EQ(racks_->tallies(), 1);
    EXPECT_EQ((co_await start(asked)).id(), staging.id());
  });
}

TEST_F(StagingTest, TheCountOfResendsIsALowerBoundIfBothEndsHaveForgottenAPass) {
  test([&]() -> Task<> {
    co_await stage(staging_of("r1", "r2"));
    racks_->hold_orders = true;
    const api::Drain started = co_await start(request("r1"));
    for (int pass = 1; pass <= 12; ++pass) racks_->resends.add_confirmed_moves(pass);
    for (const auto* host : {"r1-h01", "r2-h01", "r2-h02"}) co_await restart_daemon(host);
    co_await update(started, api::UpdateDrain::CANCEL);
    EXPECT_THAT((co_await finish(started)).uncounted_racks(), testing::ElementsAre("r2"));
  });
}

TEST_F(StagingTest, AStagedDrainCountsItsResendsThoughNobodyHasSeenAFailure) {
  test([&]() -> Task<> {
    (*racks_->resends.mutable_resent())["a full disk"] = 1;
    co_await stage(staging_of("r1", "r2"));
    EXPECT_EQ((co_await drain("r1")).resent(), 1);
  });
}

TEST_F(StagingTest, ACancelledStagingCountsItsResendsAfterAFailure) {
  test([&]() -> Task<> {
    (*racks_->resends.mutable_resent())["a lost host"] = 5;
    for (int pass = 1; pass <= 12; ++pass) racks_->resends.add_confirmed_moves(pass);
    const api::Drain staging = co_await stage(staging_of("r1", "r2"));
    co_await restart_daemon("r2-h02");
    const api::Drain ended = co_await finish(co_await update(staging, api::UpdateDrain::CANCEL));
    EXPECT_EQ(ended.resent(), 5);
    EXPECT_THAT(ended.uncounted_racks(), testing::IsEmpty());
  });
}

TEST_F(StagingTest, AnExpiredStagingNamesAnEarlierRackThatHasForgottenItsPasses) {
  test([&]() -> Task<> {
    co_await stage(staging_of("r1", "r2"));
    for (const auto* host : {"r1-h01", "r2-h01", "r2-h02"}) co_await restart_daemon(host);
    api::StageRequest again = staging_of("r1", "r3");
    again.set_keep_seconds(1);
    const api::Drain ended = co_await finish(co_await begin(again));
    EXPECT_TRUE(ended.staged().expired());
    EXPECT_THAT(ended.uncounted_racks(), testing::Contains("r2"));
  });
}

TEST_F(StagingTest, ADryRunSeesLostPagesAndAGuestStaysInItsStagedRack) {
  test([&]() -> Task<> {
    co_await stage(staging_of("r1", "r3"));
    co_await cordon("r3-h01");
    racks_->staged_on.clear();
    const api::Plan plan = co_await drain_api().plan_drain(request("r1"));
    EXPECT_EQ(plan.staged_bytes(), 0);
    for (const api::PlannedMove& move : plan.moves()) EXPECT_EQ(move.destination_rack(), "r3");
    co_await cordon("r3");
    EXPECT_TRUE((co_await drain("r1")).safe_to_switch_off());
  });
}

TEST_F(StagingTest, ADryRunCountsThePagesThatAnEarlierRoundSentToItsRack) {
  test([&]() -> Task<> {
    co_await stage(staging_of("r1", "r2"));
    co_await stage(staging_of("r1", "r3"));
    for (const auto* rack : {"r2", "r3"}) {
      const api::Plan plan = co_await drain_api().plan_drain(request("r1", rack));
      EXPECT_GE(plan.staged_bytes(), 0.99 * (plan.memory_bytes() - plan.zero_bytes())) << rack;
      EXPECT_LT(plan.core_bytes(), plan.memory_bytes() / 20) << rack;
    }
  });
}

TEST_F(StagingTest, APlanCountsTheCoresThatReadTheStagedPages) {
  test([&]() -> Task<> {
    racks_->cores = 1;
    co_await racks_->add_rack("r4", 3, kHost);
    co_await eventually([&] { return coordinator().reconciler()->cluster.racks.live("r4-h03"); });
    const api::Plan unstaged = co_await drain_api().plan_drain(request("r1", "r4"));
    co_await stage(staging_of("r1", "r4"));
    const api::Plan staged = co_await drain_api().plan_drain(request("r1", "r4"));
    EXPECT_LT(staged.core_bytes(), unstaged.core_bytes() / 10);
    EXPECT_GT(staged.seconds(), 0.7 * unstaged.seconds());
  });
}

TEST_F(StagingTest, GuestsAreNotStagedWhileThePlaceOfTheirPagesIsDrained) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await stage(staging_of("r1", "r2"));
    co_await drain("r2");
    const api::Staged staged = progress(staging).staged();
    EXPECT_EQ(staged.staged_guests(), 0);
    EXPECT_EQ(staged.shortfalls_size(), 12);
    for (const api::Straggler& each : staged.shortfalls())
      EXPECT_THAT(each.reason(), HasSubstr("r2 has its pages"));
    co_await cordon("r2", false);
    EXPECT_EQ(progress(staging).staged().staged_guests(), 12);

    co_await drain("r2-h02");
    EXPECT_EQ(progress(staging).staged().staged_guests(), 12);  // its neighbours can fetch them
    co_await go_away("r2-h02");
    EXPECT_LT(progress(staging).staged().staged_guests(), 12);
    EXPECT_EQ((co_await stage(staging_of("r1"))).staged().staged_guests(), 12);
  });
}

TEST_F(StagingTest, ANewCoordinatorEndsTheRoundWithinItsCap) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await hold(staging_of("r1"));
    co_await depose();
    co_await eventually([&] { return racks_->highest_cap_of_passes.contains("r1"); });
    racks_->hold_passes = false;
    EXPECT_EQ((co_await until_ready(staging)).staged().staged_guests(), 12);
    EXPECT_EQ(racks_->highest_cap_of_passes["r1"], kLowCap);
  });
}

// Its round may have ended while that rack was out of reach, with passes that still send there.
TEST_F(StagingTest, ARackThatComesWithinReachGetsItsCapForAWhile) {
  test([&]() -> Task<> {
    co_await stage(staging_of("r1", "r2"));
    co_await eventually([&] { return racks_->cap("r1") == kDefaultCap; });
    co_await depose();
    co_await eventually([&] { return racks_->cap("r1") == kLowCap; });
    co_await eventually([&] { return racks_->cap("r1") == kDefaultCap; });
  });
}

TEST_F(StagingTest, ItIsPausedCappedAndCancelled) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await hold(staging_of("r1", "r2"));
    EXPECT_EQ(racks_->cap("r1"), kLowCap);
    EXPECT_EQ(racks_->cap("r2"), kLowCap);
    co_await update(staging, api::UpdateDrain::PAUSE);
    co_await eventually([&] { return racks_->passes() == 0 && racks_->cap("r1") == kDefaultCap; });
    co_await update(staging, api::UpdateDrain::SET_CAP);
    co_await update(staging, api::UpdateDrain::RESUME);
    co_await eventually([&] { return racks_->passes() > 0; });
    EXPECT_EQ(racks_->cap("r2"), 2 * kLowCap);
    co_await finish(co_await update(staging, api::UpdateDrain::CANCEL));
    EXPECT_EQ(racks_->passes(), 0);
    EXPECT_EQ(record(staging).vault_key(), "");
    EXPECT_FALSE((co_await drain("r1")).has_staged());
  });
}

TEST_F(StagingTest, ADrainOfOneHostGoesFirstAndLeavesTheStaging) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await hold(staging_of("r1", "r2"));
    racks_->hold_moves = true;
    const api::Drain urgent = co_await start(request("r1-h02", "r3"));
    EXPECT_NE(urgent.id(), staging.id());
    co_await eventually([&] { return racks_->passes() == 0 && racks_->moving() > 0; });
    EXPECT_EQ(racks_->cap("r1"), kDefaultCap);
    co_await eventually([&] { return progress(staging).waiting_for().starts_with("drain"); });
    racks_->hold_moves = racks_->hold_passes = false;
    EXPECT_TRUE((co_await finish(urgent)).safe_to_switch_off());
    co_await until_ready(staging);
    const api::Drain again = co_await stage(staging_of("r1"));
    EXPECT_EQ(again.id(), staging.id());
    EXPECT_EQ(again.staged().guests(), 8);
    EXPECT_THAT(again.to(), testing::ElementsAre("r2"));
  });
}

TEST_F(StagingTest, AHostOfAStagedRackIsNoPlaceOfItsOwn) {
  test([&]() -> Task<> {
    co_await stage(staging_of("r1-h01", "r2"));
    co_await stage(staging_of("r1"));
    const api::Drain staging = co_await stage(staging_of("r1-h02"));
    EXPECT_THAT(staging.places(), testing::ElementsAre("r1"));
    EXPECT_NE((co_await drain("r1-h02")).id(), staging.id());
    EXPECT_TRUE(progress(staging).staged().ready());
  });
}

TEST_F(StagingTest, ARepeatSaysWhereItsDestinationCameFrom) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await stage(staging_of("r1", "r2"));
    api::StageRequest more = staging_of("r1");
    more.add_places("r2");
    api::Drain repeated;
    const auto error = co_await try_await(begin(more), repeated);
    EXPECT_THAT(error ? error->what() : "", HasSubstr(staging.id()));
    more.add_to("r3");
    EXPECT_EQ((co_await stage(more)).id(), staging.id());
  });
}

TEST_F(StagingTest, ADrainStopsThePassesThatItAdoptsAndCountsTheirBytes) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await hold(staging_of("r1"));
    racks_->hold_moves = true;
    EXPECT_EQ((co_await start(request("r1"))).id(), staging.id());
    co_await eventually([&] { return progress(staging).staged().pages().wire_bytes() == 4; });
    EXPECT_EQ(co_await failure_of(begin(staging_of("r1-h01"))), Error::kConflict);
    racks_->hold_moves = false;
    EXPECT_TRUE((co_await finish(staging)).safe_to_switch_off());
  });
}

TEST_F(StagingTest, AGuestIsNotStagedOnceItsHostHasLostItsPages) {
  test([&]() -> Task<> {
    const api::Drain staging = co_await stage(staging_of("r1", "r2"));
    const auto [name, host] = racks_->staged_on.extract(racks_->staged_on.begin()).value();
    co_await restart_daemon(host);
    co_await eventually([&] { return progress(staging).staged().staged_guests() == 11; });
    EXPECT_EQ(progress(staging).staged().shortfalls().at(0).guest(), name);
    EXPECT_EQ((co_await stage(staging_of("r1"))).staged().staged_guests(), 12);
  });
}

TEST_F(StagingTest, AFailedPassIsRepeatedAndAFullDiskIsReported) {
  test([&]() -> Task<> {
    racks_->next_passes = {{"r1-h01-g01", {StagePass::FAILED}},
                           {"r1-h02-g01", {StagePass::NO_DISK}}};
    const api::Staged staged = (co_await stage(staging_of("r1", "r2"))).staged();
    EXPECT_EQ(staged.staged_guests(), 11);
    EXPECT_EQ(staged.pages().wire_bytes(), 13);
    EXPECT_THAT(staged.shortfalls(), testing::ElementsAre(testing::Property(&api::Straggler::reason,
                                                                            HasSubstr("no disk"))));
    co_await drain("r1");
    EXPECT_EQ(racks_->tallies(), 1);
  });
}

TEST_F(StagingTest, ItExpires) {
  test([&]() -> Task<> {
    api::StageRequest asked = staging_of("r1");
    asked.set_keep_seconds(1);
    const api::Drain ended = co_await finish(co_await begin(asked));
    EXPECT_TRUE(ended.staged().expired());
    EXPECT_EQ(ended.staged().staged_guests(), 12);
    EXPECT_EQ(record(ended).vault_key(), "");
  });
}

TEST_F(StagingTest, ADrainOfTwoStagingsAdoptsOneAndCancelsTheOther) {
  test([&]() -> Task<> {
    const api::Drain smaller = co_await stage(staging_of("r1-h01", "r2"));
    api::StageRequest asked = staging_of("r1-h02", "r2");
    const api::Drain larger = co_await stage(asked);
    asked.add_places("r1-h03");
    EXPECT_EQ((co_await stage(asked)).id(), larger.id());
    EXPECT_EQ(co_await failure_of(begin(staging_of("r1"))), Error::kConflict);
    EXPECT_EQ((co_await drain("r1")).id(), larger.id());
    EXPECT_EQ((co_await finish(smaller)).result(), DrainRecord::CANCELLED);
  });
}

TEST_F(StagingTest, BadRequestsAndRepeatsChangeNothing) {
  test([&]() -> Task<> {
    EXPECT_EQ(co_await failure_of(begin({})), Error::kInvalid);
    EXPECT_EQ(co_await failure_of(begin(staging_of("r9"))), Error::kNotFound);
    EXPECT_EQ(co_await failure_of(begin(staging_of("r1", "r1"))), Error::kInvalid);
    for (const double seconds : {0.0, -1.0, 1e9, double{NAN}}) {
      api::StageRequest asked = staging_of("r1");
      asked.set_keep_seconds(seconds);
      EXPECT_EQ(co_await failure_of(begin(asked)), Error::kInvalid);
    }
    EXPECT_TRUE(control_->ledger.drains.all().empty());

    api::StageRequest asked = staging_of("r1");
    asked.set_request_id(7);
    co_await finish(co_await update(co_await stage(asked), api::UpdateDrain::CANCEL));
    EXPECT_EQ((co_await begin(asked)).state(), DrainRecord::FINISHED);
    api::DrainRequest same_id = request("r1");
    same_id.set_request_id(7);
    EXPECT_EQ(co_await failure_of(start(same_id)), Error::kConflict);
  });
}

}  // namespace
}  // namespace gangway::control

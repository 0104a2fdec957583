#include <gmock/gmock.h>

#include "fixture.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;
using proto::MoveRecord;
using testing::HasSubstr;

class DrainTest : public CoordinatorTest {
 protected:
  Task<api::Drain> update_drain(const api::Drain& drain, api::UpdateDrain::Action action,
                                uint64_t cap = 0) {
    api::UpdateDrain request;
    request.set_id(drain.id());
    request.set_action(action);
    request.set_cap_bits_per_second(cap);
    return drain_api().update_drain(request, "ada");
  }
  Task<api::Drain> start_held(api::DrainRequest request) {
    racks_->hold_moves = true;
    const api::Drain drain = co_await start(request);
    co_await eventually([&] { return racks_->moving() > 0; });
    co_return drain;
  }
};

TEST_F(DrainTest, EmptiesARackAndCordonsIt) {
  test([&]() -> Task<> {
    const api::Drain done = co_await drain("r1");
    EXPECT_EQ(done.result(), DrainRecord::DRAINED);
    EXPECT_TRUE(done.safe_to_switch_off());
    EXPECT_EQ(done.moves().committed(), 12);
    EXPECT_EQ(guests_in("r1"), 0);
    EXPECT_TRUE((co_await cluster_api().status()).racks(0).cordoned());
    EXPECT_EQ((co_await drain("r1")).result(), DrainRecord::DRAINED);
  });
}

TEST_F(DrainTest, LeavesNoImageBehindInADrainedHost) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    EXPECT_TRUE((co_await drain("r2-h02")).safe_to_switch_off());
    EXPECT_TRUE(control_->ledger.guests_of("r2-h02").empty());
    const api::VmList list = guest_api().list_vms();
    for (const auto& vm : list.vms()) EXPECT_EQ(vm.image_hosts_size(), 2);
  });
}

TEST_F(DrainTest, AMoveThatChoseItsMirrorEarlierCannotCommitOntoASafeHost) {
  test([&]() -> Task<> {
    api::CreateVms filler;  // so that r2-h01 is a mirror, but no destination
    filler.add_vms()->set_host("r2-h01");
    proto::GuestDefinition& definition = *filler.mutable_vms(0)->mutable_definition();
    definition.set_name("filler");
    definition.set_memory_bytes(kHost);
    definition.mutable_emulated();
    co_await guest_api().create_vms(filler, "ada");
    const api::Drain rack = co_await start_held(request("r1-h01", "r2"));
    co_await eventually([&] { return racks_->moving() == 4; });
    api::VmNames names;
    names.add_names("filler");
    co_await guest_api().delete_vms(names, "ada");
    EXPECT_TRUE((co_await drain("r2-h01")).safe_to_switch_off());
    racks_->hold_moves = false;
    const api::Drain done = co_await finish(rack);
    EXPECT_EQ(done.result(), DrainRecord::DRAINED);
    EXPECT_GT(done.moves().aborted(), 0);
    EXPECT_TRUE(control_->ledger.guests_of("r2-h01").empty());
  });
}

TEST_F(DrainTest, RefusesBadInput) {
  test([&]() -> Task<> {
    EXPECT_EQ(co_await failure_of(start(request("r9"))), Error::kNotFound);
    EXPECT_EQ(co_await failure_of(start(request("r1", "r1"))), Error::kInvalid);
    api::DrainRequest bad = request("r1");
    bad.set_cap_bits_per_second(0);
    EXPECT_EQ(co_await failure_of(start(bad)), Error::kInvalid);
    EXPECT_TRUE(drain_api().list_drains().drains().empty());
  });
}

TEST_F(DrainTest, ADeadlineIsJudgedBeforeAnythingMoves) {
  test([&]() -> Task<> {
    api::DrainRequest slow = request("r1");
    slow.set_cap_bits_per_second(10'000'000);
    slow.set_deadline_seconds(10);
    const api::Plan plan = co_await drain_api().plan_drain(slow);
    EXPECT_EQ(plan.moves_size(), 12);
    EXPECT_FALSE(plan.meets_deadline());
    EXPECT_EQ(co_await failure_of(start(slow)), Error::kConflict);
    slow.set_cap_bits_per_second(plan.cap_for_deadline());
    EXPECT_TRUE((co_await drain_api().plan_drain(slow)).meets_deadline());
    EXPECT_EQ(guests_in("r1"), 12);
  });
}

TEST_F(DrainTest, MovesWhatFitsAndSaysWhyNotTheRest) {
  test([&]() -> Task<> {
    co_await racks_->add_guests("r2", 3, kGuest);
    co_await control_->ledger.cache.catch_up();
    api::Cordon cordon;
    cordon.add_places("r2-h01");

    cordon.set_cordoned(true);
    co_await cluster_api().cordon(cordon, "ada");
    const api::Drain done = co_await drain("r1", "r2");
    EXPECT_EQ(done.result(), DrainRecord::INCOMPLETE);
    EXPECT_FALSE(done.safe_to_switch_off());
    EXPECT_EQ(guests_in("r2-h03"), 6);
    EXPECT_EQ(done.moves().refused(), 6);
    EXPECT_THAT(done.refusals(0).reason(), HasSubstr("memory"));
  });
}

TEST_F(DrainTest, BooksTheDisksThatOpenMovesWillFillAndLaterBelievesTheirReports) {
  test([&]() -> Task<> {
    // An image takes 9.6 to 13.8 MiB by its samples, on both of these hosts.
    co_await cordon("r2-h03");
    for (const auto* host : {"r2-h01", "r2-h02"}) racks_->set_disk(host, 32 * kMiB);
    while ((co_await cluster_api().status()).hosts(3).disk_free_bytes() > kGiB) co_await sleep(5ms);
    const api::Drain first = co_await start_held(request("r1-h01", "r2"));
    co_await eventually([&] { return racks_->moving() == 2; });
    const api::Drain second = co_await start(request("r1-h02", "r2"));
    const auto waiting_for = [&] { return drain_api().report(second.id()).drain().waiting_for(); };
    co_await eventually(
        [&] { return waiting_for().find("disk") != std::string::npos || racks_->moving() > 2; });
    EXPECT_EQ(racks_->moving(), 2);
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(first)).result(), DrainRecord::DRAINED);
    EXPECT_EQ((co_await finish(second)).result(), DrainRecord::DRAINED);
  });
}

TEST_F(DrainTest, AGroupInSeparateRacksTakesTwoSpellingsForOneRack) {
  test([&]() -> Task<> {
    for (const auto* rack : {"r4", "r04", "r5"}) co_await racks_->add_rack(rack, 3, kHost);
    co_await racks_->add_guests("r5", 1, kGuest, "ha");
    co_await coordinator().catch_up();
    co_await eventually([&] { return racks_->cap("r5") > 0 && racks_->cap("r04") > 0; });
    proto::GroupRecord group;
    group.set_name("ha");
    group.set_separate_racks(true);
    co_await cluster_api().set_group(group, "ada");
    api::DrainRequest both = request("r5", "r4");
    both.add_to("r04");
    EXPECT_EQ((co_await finish(co_await start(both))).moves().committed(), 1);
    EXPECT_EQ(guests_in("r5"), 2);
  });
}

TEST_F(DrainTest, AGroupsPauseLimitReplacesTheDrains) {
  test(
      [&]() -> Task<> {
        proto::GroupRecord group;
        group.set_name("giants");
        group.set_max_pause_us(0);
        EXPECT_EQ(co_await failure_of(cluster_api().set_group(group, "ada")), Error::kInvalid);
        group.set_max_pause_us(2'000'000);
        co_await cluster_api().set_group(group, "ada");
        racks_->objection = [&](const proto::MoveOrder& order) {
          EXPECT_EQ(order.max_pause_us(), 2'000'000);
          return std::nullopt;
        };
        EXPECT_EQ((co_await drain("r1-h01")).moves().committed(), 4);
      },
      "giants");
}

TEST_F(DrainTest, AGroupsLimitOnSlowdownReplacesTheDrainsAndAGuestThatIsTooFastIsTriedTwice) {
  test(
      [&]() -> Task<> {
        double limit = 0.3;
        int attempts = 0;
        racks_->objection = [&](const proto::MoveOrder& order) {
          EXPECT_TRUE(order.has_max_slowdown() && order.max_slowdown() == limit);
          const bool is_too_fast = order.guest() == "r1-h01-g01";
          attempts += is_too_fast;
          return is_too_fast ? std::optional(MoveRecord::SLOWDOWN) : std::nullopt;
        };
        api::DrainRequest limited = request("r1-h01");
        limited.set_max_slowdown(limit);
        EXPECT_EQ((co_await finish(co_await start(limited))).moves().refused(), 1);
        EXPECT_EQ(attempts, 2);

        proto::GroupRecord group;
        group.set_name("giants");
        group.set_max_slowdown(1.5);
        EXPECT_EQ(co_await failure_of(cluster_api().set_group(group, "ada")), Error::kInvalid);
        group.set_max_slowdown(limit = 0);
        co_await cluster_api().set_group(group, "ada");
        limited.set_places(0, "r1-h02");
        EXPECT_EQ((co_await finish(co_await start(limited))).result(), DrainRecord::DRAINED);
      },
      "giants");
}

TEST_F(DrainTest, GuestsGoOnlyToTheHostsThatAreNamedEvenIfThoseAreSlowOrFull) {
  test([&]() -> Task<> {
    racks_->set_slow("r2-h02");
    api::DrainRequest named = request("r1", "r2-h02");
    const api::Drain done = co_await finish(co_await start(named));
    EXPECT_EQ(done.to(0), "r2-h02");
    EXPECT_EQ(done.moves().refused(), 6);
    EXPECT_EQ(guests_in("r2-h02"), 6);
    named.add_to("r3");
    EXPECT_EQ((co_await finish(co_await start(named))).result(), DrainRecord::DRAINED);
    EXPECT_EQ(guests_in("r3"), 6);
  });
}

TEST_F(DrainTest, AGuestWhosePauseCannotFitIsNamedAndRefusedWithoutAnAttempt) {
  test([&]() -> Task<> {
    racks_->min_pauses = {{"r1-h01-g01", 400ms}, {"r1-h01-g02", 400ms}};
    const api::Plan plan = co_await drain_api().plan_drain(request("r1-h01"));
    EXPECT_EQ(plan.moves(3).guest(), "r1-h01-g02");
    EXPECT_THAT(plan.moves(3).refused(), HasSubstr("--max-pause 800ms"));

    const api::Drain started = co_await start(request("r1-h01"));
    co_await eventually([&] { return guests_in("r1-h01") == 2; });
    racks_->min_pauses.erase("r1-h01-g01");  // its host was only busy
    const api::Drain done = co_await finish(started);
    EXPECT_EQ(done.moves().committed(), 3);
    EXPECT_EQ(done.moves().aborted(), 0);
    EXPECT_THAT(done.refusals(0).reason(), HasSubstr("--max-pause 800ms"));
  });
}

TEST_F(DrainTest, ReportsItsForecastsAndCountsNoAbortedAttemptAsASaving) {
  test([&]() -> Task<> {
    int attempts = 0;
    racks_->objection = [&](const proto::MoveOrder&) {
      return ++attempts <= 2 ? std::optional(MoveRecord::FAULT) : std::nullopt;
    };
    const api::Drain done = co_await drain("r1-h01");
    EXPECT_LE(done.savings().zero_bytes(), 4 * kPageSize) << "each attempt has one zero page";
    EXPECT_GT(done.planned_seconds(), 0);
    EXPECT_GT(done.forecasts(0).seconds_left(), 0);
  });
}

TEST_F(DrainTest, RetriesElsewhereAndGivesUpOnlyAfterThreeTrialsAlone) {
  test([&]() -> Task<> {
    // It is owed five attempts and three trials, and three more after each that the store
    // throttled.
    uint32_t attempts = 0;
    uint32_t owed = 5 + 3;
    Time last_attempt;
    const auto note_slow_store = [&] {
      if (attempts > 5 && control_->election.last_slow_heartbeat() >= last_attempt)
        owed = attempts + 3;
    };
    Time this_attempt;
    racks_->objection =
        [&](const proto::MoveOrder& order) -> std::optional<MoveRecord::AbortCause> {
      if (order.guest() == "r1-h01-g01") {
        note_slow_store();
        last_attempt = std::exchange(this_attempt, now());
        EXPECT_TRUE(++attempts <= 5 || racks_->moving() == 0);
        return MoveRecord::PAUSE;
      }
      if (order.destination().ends_with("h02")) return MoveRecord::NO_ROOM;
      return std::nullopt;
    };
    const api::Drain done = co_await drain("r1");
    EXPECT_EQ(done.moves().committed(), 11);
    EXPECT_EQ(done.refusals(0).attempts(), attempts);
    EXPECT_THAT(attempts, testing::AllOf(testing::Ge(5 + 3), testing::Le(owed)));
    EXPECT_THAT(done.refusals(0).reason(), HasSubstr("the last 3 alone"));
    EXPECT_THAT(done.refusals(0).reason(), HasSubstr("--max-pause"));
    EXPECT_GT(racks_->tallies(), 0);
  });
}

TEST_F(DrainTest, TriesAnotherRackWhenSeveralHostsOfOneHaveFailed) {
  test([&]() -> Task<> {
    co_await racks_->add_rack("r0", 12, 8 * kHost);
    co_await racks_->add_guests("r0", 4, kGuest);  // whose pages make it the cheapest
    co_await control_->ledger.cache.catch_up();
    co_await eventually([&] { return racks_->cap("r0") > 0; });
    std::map<std::string, int> failures;
    racks_->objection =
        [&](const proto::MoveOrder& order) -> std::optional<MoveRecord::AbortCause> {
      if (order.destination_rack() != "r0") return std::nullopt;
      // Two on its first host, and one on each of three more.
      return ++failures[order.guest()] <= 5 ? MoveRecord::FAULT : MoveRecord::UNMOVABLE;
    };
    api::DrainRequest either = request("r1-h01", "r0");
    either.add_to("r2");
    EXPECT_EQ((co_await finish(co_await start(either))).moves().committed(), 4);
    EXPECT_THAT(failures, Not(testing::IsEmpty()));
  });
}

TEST_F(DrainTest, ADryRunWaitsForHostsThatAreHashing) {
  test([&]() -> Task<> {
    const api::Plan fresh = co_await drain_api().plan_drain(request("r1", "r2"));
    racks_->surveys_until_hashed = 3;
    const api::Plan plan = co_await drain_api().plan_drain(request("r1", "r2"));
    EXPECT_EQ(plan.unsurveyed(), 0);
    EXPECT_EQ(plan.core_bytes(), fresh.core_bytes());
  });
}

TEST_F(DrainTest, AShortDrainIntoOneRackDoesNotWaitForHashing) {
  test([&]() -> Task<> {
    constexpr int kNever = 1'000'000;
    racks_->surveys_until_hashed = kNever;
    api::DrainRequest fast = request("r1-h01", "r2");
    fast.set_cap_bits_per_second(100'000'000'000);
    EXPECT_EQ((co_await finish(co_await start(fast))).result(), DrainRecord::DRAINED);
    EXPECT_LT(kNever - racks_->surveys_until_hashed, 30);  // it asks again every few seconds
  });
}

TEST_F(DrainTest, ANewCoordinatorForecastsAtOnceAndOrdersWhileHostsStillHash) {
  test([&]() -> Task<> {
    api::DrainRequest slow = request("r1");
    slow.set_cap_bits_per_second(2'000'000);  // so hashing is worth many seconds
    const api::Drain started = co_await start_held(slow);
    racks_->surveys_until_hashed = std::numeric_limits<int>::max();
    const size_t earlier = racks_->surveys_begun();
    co_await depose();
    co_await eventually([&] { return racks_->surveys_begun() > earlier; });
    EXPECT_GT(drain_api().report(started.id()).drain().seconds_left(), 0);

    co_await update_drain(started, api::UpdateDrain::SET_CAP, kDefaultCap);
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(started)).moves().committed(), 12);
    EXPECT_EQ(racks_->surveys_begun(), earlier + 1) << "the first had been given up";
    racks_->surveys_until_hashed = 0;
  });
}

TEST_F(DrainTest, ANewCoordinatorTakesNoMovesFirstReportForSpeed) {
  test([&]() -> Task<> {
    api::DrainRequest slow = request("r1-h01", "r2");
    slow.set_cap_bits_per_second(2'000'000);
    racks_->progress.set_share_left(0.1);
    const api::Drain started = co_await start_held(slow);
    co_await eventually([&] { return racks_->moving() == 4; });
    co_await depose();
    const auto drain = [&] { return drain_api().report(started.id()).drain(); };
    co_await eventually([&] {
      const api::Drain told = drain();
      return told.moving_size() > 0 && told.moving(0).share_sent() > 0;
    });
    const double earlier = drain().seconds_left();
    co_await eventually([&] { return drain().seconds_left() != earlier; });
    EXPECT_GT(drain().seconds_left(), 5) << "a tenth of these guests needs 9 s";
  });
}

TEST_F(DrainTest, WaitsForHostsThatAreOnlyAway) {
  test([&]() -> Task<> {
    for (const auto* host : {"r2-h01", "r2-h02"}) racks_->set_away(host, true);
    const api::Drain started = co_await start(request("r1", "r2"));
    co_await eventually([&] {
      return drain_api().report(started.id()).drain().waiting_for().find("unreachable") !=
             std::string::npos;
    });
    for (const auto* host : {"r2-h01", "r2-h02"}) racks_->set_away(host, false);
    EXPECT_EQ((co_await finish(started)).result(), DrainRecord::DRAINED);
  });
}

TEST_F(DrainTest, RepeatingIsSafeAndOverlappingIsRefused) {
  test([&]() -> Task<> {
    const api::Drain first = co_await start_held(request("r1-h01"));
    EXPECT_EQ((co_await start(request("r1-h01"))).id(), first.id());
    EXPECT_EQ(co_await failure_of(start(request("r1"))), Error::kConflict);
    const api::Drain second = co_await start(request("r1-h02"));
    racks_->hold_moves = false;
    EXPECT_TRUE((co_await finish(first)).safe_to_switch_off());
    EXPECT_TRUE((co_await finish(second)).safe_to_switch_off());
  });
}

TEST_F(DrainTest, ANewCpuLimitReachesBothRacks) {
  test([&]() -> Task<> {
    api::DrainRequest limited = request("r1", "r2");
    limited.set_cpu_cores(2);
    const api::Drain started = co_await start_held(limited);
    EXPECT_EQ(racks_->cpu_cores("r1"), 2);
    api::UpdateDrain change;
    change.set_id(started.id());
    change.set_action(api::UpdateDrain::SET_CPU);
    change.set_cpu_cores(0.5);
    co_await drain_api().update_drain(change, "ada");
    co_await eventually(
        [&] { return racks_->cpu_cores("r1") == 0.5 && racks_->cpu_cores("r2") == 0.5; });
    racks_->hold_moves = false;
    co_await finish(started);
  });
}

TEST_F(DrainTest, ARackHasTheLeastOfItsCaps) {
  test([&]() -> Task<> {
    api::SetRackCap own;
    own.set_rack("r2");
    own.set_cap_bits_per_second(kDefaultCap / 4);
    co_await cluster_api().set_rack_cap(own, "ada");
    api::DrainRequest capped = request("r1", "r2");
    capped.set_cap_bits_per_second(kDefaultCap / 2);
    const api::Drain started = co_await start_held(capped);
    EXPECT_EQ(racks_->cap("r1"), kDefaultCap / 2);
    EXPECT_EQ(racks_->cap("r2"), kDefaultCap / 4);
    EXPECT_EQ(racks_->cap("r3"), kDefaultCap);
    co_await update_drain(started, api::UpdateDrain::SET_CAP, kDefaultCap / 8);
    EXPECT_EQ(racks_->cap("r1"), kDefaultCap / 8);  // by the time of the reply
    EXPECT_EQ(racks_->cap("r2"), kDefaultCap / 8);
    racks_->hold_moves = false;
    co_await finish(started);
    co_await eventually([&] { return racks_->cap("r1") == kDefaultCap; });
  });
}

TEST_F(DrainTest, PausesResumesAndCancels) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1"));
    co_await update_drain(started, api::UpdateDrain::PAUSE);
    co_await eventually([&] {
      const auto moves = drain_api().report(started.id()).drain().moves();
      return moves.aborted() > 0 && moves.moving() == 0;
    });
    // Orders that were listed but not started can never be opened.
    co_await eventually([&] {
      return std::ranges::any_of(control_->ledger.moves.all(), [](const auto& move) {
        return move.second.record.outcome() == MoveRecord::NEVER_OPENED;
      });
    });
    EXPECT_EQ((co_await update_drain(started, api::UpdateDrain::RESUME)).state(),
              DrainRecord::RUNNING);
    co_await update_drain(started, api::UpdateDrain::CANCEL);
    EXPECT_EQ((co_await finish(started)).result(), DrainRecord::CANCELLED);
    EXPECT_EQ(guests_in("r1"), 12);
  });
}

TEST_F(DrainTest, APausedDrainKeepsNoRoomFromAnotherAndOverfillsNoHostAfterwards) {
  test([&]() -> Task<> {
    co_await racks_->add_guests("r2", 4, kGuest);
    co_await coordinator().catch_up();
    const api::Drain routine = co_await start_held(request("r1", "r3"));
    co_await update_drain(routine, api::UpdateDrain::PAUSE);
    co_await eventually(
        [&] { return drain_api().report(routine.id()).drain().moves().moving() == 0; });
    racks_->hold_moves = false;
    EXPECT_EQ((co_await drain("r2", "r3")).moves().committed(), 12);
    co_await update_drain(routine, api::UpdateDrain::RESUME);
    EXPECT_EQ((co_await finish(routine)).moves().committed(), 6);
    for (const auto* host : {"r3-h01", "r3-h02", "r3-h03"}) EXPECT_EQ(guests_in(host), 6);
  });
}

TEST_F(DrainTest, ResendsAreCountedOnlyOnceAbortedMovesHaveWoundDown) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1"));
    racks_->hold_stats = true;
    const Time patience_ends = now() + 6s;
    co_await update_drain(started, api::UpdateDrain::CANCEL);
    racks_->hold_moves = false;
    co_await sleep(2500ms);
    EXPECT_TRUE(racks_->tallies() == 0 || now() > patience_ends);
    racks_->hold_stats = false;
    EXPECT_EQ((co_await finish(started)).result(), DrainRecord::CANCELLED);
    EXPECT_GT(racks_->tallies(), 0);
  });
}

TEST_F(DrainTest, ACancelledDrainStaysOpenWhileItsPagesAreOnTheirWay) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1"));
    racks_->hold_stats = racks_->winding_down = true;
    co_await update_drain(started, api::UpdateDrain::CANCEL);
    co_await eventually(
        [&] { return drain_api().report(started.id()).drain().moves().moving() == 0; });
    racks_->hold_moves = false;
    co_await sleep(7500ms);
    EXPECT_NE(drain_api().report(started.id()).drain().state(), DrainRecord::FINISHED);
    co_await eventually([&] {
      return drain_api().report(started.id()).drain().waiting_for().starts_with("the pages of");
    });
    co_await update_drain(started, api::UpdateDrain::SET_CAP, 2 * kDefaultCap);
    co_await eventually([&] { return racks_->cap("r1") == 2 * kDefaultCap; });
    racks_->hold_stats = false;
    EXPECT_EQ((co_await finish(started)).result(), DrainRecord::CANCELLED);
  });
}

TEST_F(DrainTest, ARefusalMustStandForASecondHoweverOftenThePlanIsMadeAgain) {
  test([&]() -> Task<> {
    co_await racks_->add_guests("r2", 6, kGuest);
    co_await control_->ledger.cache.catch_up();
    const api::Drain started = co_await start(request("r1", "r2"));
    const auto is_open = [&] {
      return drain_api().report(started.id()).drain().state() != DrainRecord::FINISHED;
    };
    bool cordoned = false;
    for (const Time end = now() + 30s; is_open() && now() < end; co_await sleep(200ms)) {
      co_await cordon("r3", cordoned = !cordoned);  // any change to a place calls for a plan
    }
    EXPECT_FALSE(is_open());
    const api::Drain done = co_await finish(started);
    EXPECT_EQ(done.moves().refused(), 12);
    EXPECT_GE(done.elapsed_seconds(), 0.99);
  });
}

TEST_F(DrainTest, APlanAllowsForAGroupThatMovesOneByOne) {
  test(
      [&]() -> Task<> {
        const api::Plan free = co_await drain_api().plan_drain(request("r1"));
        proto::GroupRecord group;
        group.set_name("replicas");
        group.set_max_moving(1);
        co_await cluster_api().set_group(group, "ada");
        const api::Plan bound = co_await drain_api().plan_drain(request("r1"));
        EXPECT_GT(bound.seconds(), free.seconds() + 0.5);
      },
      "replicas");
}

TEST_F(DrainTest, KeepsToAGroupsRules) {
  test(
      [&]() -> Task<> {
        proto::GroupRecord group;
        group.set_name("replicas");
        group.set_separate_hosts(true);
        group.set_max_moving(1);
        co_await cluster_api().set_group(group, "ada");
        const api::Drain done = co_await drain("r1");
        EXPECT_EQ(done.moves().committed(), 6);
        EXPECT_THAT(done.refusals(0).reason(), HasSubstr("replicas"));
        EXPECT_EQ(racks_->max_moving(), 1);
      },
      "replicas");
}

TEST_F(DrainTest, ARefusedGuestGetsThePlaceOfOneThatLeftAnotherWay) {
  test(
      [&]() -> Task<> {
        proto::GroupRecord group;
        group.set_name("replicas");
        group.set_separate_hosts(true);
        co_await cluster_api().set_group(group, "ada");
        racks_->hold_orders = true;
        const api::Drain started = co_await start(request("r1-h01", "r2"));
        co_await eventually([&] { return racks_->held_orders.size() == 3; });
        api::VmNames names;
        names.add_names(racks_->held_orders[0].guest());
        co_await guest_api().delete_vms(names, "ada");
        racks_->hold_orders = false;
        EXPECT_EQ((co_await finish(started)).result(), DrainRecord::DRAINED);
      },
      "replicas");
}

TEST_F(DrainTest, AnOrderLapsesWithItsCoordinator) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    const api::Drain started = co_await start(request("r1"));
    co_await eventually([&] { return !racks_->held_orders.empty(); });
    const std::vector<proto::MoveOrder> late = racks_->held_orders;
    co_await depose();
    EXPECT_TRUE((co_await drain(late[0].destination())).safe_to_switch_off());
    racks_->hold_orders = false;
    EXPECT_EQ((co_await finish(started)).moves().committed(), 12);
    for (const auto& order : late) {
      EXPECT_EQ(control_->ledger.moves.find(ledger::move_name(order.id())), nullptr);
    }
    EXPECT_TRUE(control_->ledger.guests_of(late[0].destination()).empty());
  });
}

TEST_F(DrainTest, ARackThatHasNotHeardOfACordonCannotCommitOntoIt) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1", "r2"));
    co_await eventually([&] { return racks_->moving() == 4; });
    co_await cordon("r2-h03");  // the open moves have chosen their mirrors
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(started)).result(), DrainRecord::DRAINED);
    EXPECT_TRUE(control_->ledger.guests_of("r2-h03").empty());
  });
}

TEST_F(DrainTest, AGuestThatOverrunsOnlyInCompanyIsMovedAlone) {
  test([&]() -> Task<> {
    std::map<std::string, int> overruns;
    racks_->objection =
        [&](const proto::MoveOrder& order) -> std::optional<MoveRecord::AbortCause> {
      if (!order.guest().ends_with("g01")) return std::nullopt;
      if (++overruns[order.guest()] <= 5) return MoveRecord::PAUSE;
      EXPECT_EQ(racks_->moving(), 0);
      return std::nullopt;
    };
    EXPECT_EQ((co_await drain("r1")).result(), DrainRecord::DRAINED);
  });
}

TEST_F(DrainTest, OverrunsWhileHostsComeAndGoAreNotHeldAgainstAGuest) {
  test([&]() -> Task<> {
    int overruns = 0;
    racks_->objection =
        [&](const proto::MoveOrder& order) -> std::optional<MoveRecord::AbortCause> {
      if (order.guest() != "r1-h01-g01" || overruns == 5 + 3) return std::nullopt;
      racks_->set_away("r1-h03", ++overruns == 6);
      return MoveRecord::PAUSE;
    };
    EXPECT_EQ((co_await drain("r1-h01")).result(), DrainRecord::DRAINED);
  });
}

TEST_F(DrainTest, ASuccessorCarriesOnFromTheLedger) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1"));
    co_await depose();
    racks_->hold_moves = false;
    const api::Drain done = co_await finish(started);
    EXPECT_EQ(done.moves().guests(), 12);
    EXPECT_EQ(done.moves().committed(), 12);
    EXPECT_EQ(done.moves().aborted(), 0);
    EXPECT_GT(racks_->tallies(), 0);
  });
}

}  // namespace
}  // namespace gangway::control

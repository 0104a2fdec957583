// Requests that once succeeded without doing what they said, or that went by a damaged record.
#include <gmock/gmock.h>

#include "control/coordinator/reconciler.h"
#include "control/drain/report.h"
#include "control/requests/vm_queries.h"
#include "fixture.h"

namespace gangway::control {
namespace {

using proto::MoveRecord;
using testing::HasSubstr;

class AnswersTest : public CoordinatorTest {
 protected:
  Task<api::Drain> start_held(api::DrainRequest request) {
    racks_->hold_moves = true;
    const api::Drain started = co_await start(std::move(request));
    co_await eventually([&] { return racks_->moving() > 0; });
    co_return started;
  }
  Task<> damage(std::string key) {
    co_await store_.put(key, "\xff\xff");
    co_await coordinator().catch_up();
  }
  // Rewrites a record as a host with another clock would have written it.
  template <typename Record>
  Task<> rewrite(const ledger::Table<Record>& table, std::string name, auto change) {
    co_await coordinator().catch_up();
    Record record = *table.find(name);
    change(record);
    etcd::Transaction transaction;
    table.overwrite(transaction, name, record);
    co_await control_->ledger.lineage.transact(transaction);
    co_await coordinator().catch_up();
  }
};

TEST_F(AnswersTest, ADrainThatJoinsAnotherHasItsOwnCordon) {
  test([&]() -> Task<> {
    const api::Drain rack = co_await start_held(request("r1"));
    EXPECT_EQ((co_await start(request("r1-h01"))).id(), rack.id());
    racks_->hold_moves = false;
    co_await finish(rack);
    EXPECT_THAT((co_await cordon("r1", false)).still_cordoned(), testing::ElementsAre("r1-h01"));
  });
}

TEST_F(AnswersTest, AHostStaysSafeIfADrainIntoItsRackOpensAfterTheHostsWereAsked) {
  test([&]() -> Task<> {
    const api::Drain emptied = co_await drain("r3-h01");
    const proto::DrainRecord record = *control_->ledger.drains.find(emptied.id());
    ClusterView& cluster = coordinator().reconciler()->cluster;
    const SafetyEvidence before = co_await gather_evidence(cluster, {record});
    co_await start_held(request("r1", "r3"));
    EXPECT_EQ(why_not_safe(cluster, record, before), "");

    SafetyEvidence after = co_await gather_evidence(cluster, {record});
    EXPECT_EQ(why_not_safe(cluster, record, after), "");
    after.logs.answered.erase("r3-h01");
    EXPECT_THAT(why_not_safe(cluster, record, after), HasSubstr("has not said whether drain"));
    EXPECT_THAT(why_logs_are_needed(cluster, record, {}), HasSubstr("has not said whether drain"));
  });
}

TEST_F(AnswersTest, ADrainThatWasSlowToStartDoesNotUndoACancellation) {
  test([&]() -> Task<> {
    api::UpdateDrain cancellation;
    cancellation.set_id((co_await start_held(request("r1"))).id());
    cancellation.set_action(api::UpdateDrain::CANCEL);
    std::optional<Semaphore::Permit> turn = co_await coordinator().reconciler()->await_turn();
    TaskGroup repetition;
    const auto repeat = [&]() -> Task<> {
      EXPECT_EQ(co_await failure_of(drain_api().start_drain(request("r1"), "ada")),
                Error::kUnknown);
    };
    repetition.start(repeat());
    for (int i = 0; i < 2; ++i) co_await drain_api().confirmed_list();  // which come after it
    co_await drain_api().update_drain(cancellation, "ada");
    racks_->hold_moves = false;
    co_await eventually([&] { return coordinator().records().open_drains().empty(); });
    turn.reset();
    co_await repetition.join();
  });
}

TEST_F(AnswersTest, ADrainIsNotSafeOnceOneOfItsHostsIsForgotten) {
  test([&]() -> Task<> {
    api::DrainRequest both = request("r1-h01");
    both.add_places("r1-h02");
    api::WatchDrain watch;
    const api::Drain drain = co_await finish(co_await start(both));
    watch.set_id(drain.id());
    EXPECT_TRUE(drain.safe_to_switch_off());
    etcd::Transaction removal;
    removal.writes[control_->ledger.hosts.key("r1-h02")] = std::nullopt;
    co_await control_->ledger.lineage.transact(removal);
    co_await coordinator().catch_up();
    EXPECT_THAT((co_await drain_api().watch_drain(watch)).not_safe_because(), HasSubstr("r1-h02"));
  });
}

TEST_F(AnswersTest, AReportHasThePauseOfAMoveWhoseSourceToldNothing) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1"));
    MoveRecord move;
    move.set_id(7);
    move.set_gang(started.id());
    move.set_source("r1-h01");
    move.set_destination("r2-h01");
    move.set_outcome(MoveRecord::COMMITTED);
    move.set_held_us(570'000);
    co_await store_.put(control_->ledger.moves.key(ledger::move_name(7)), move.SerializeAsString());
    co_await coordinator().catch_up();
    const api::Report report = co_await drain_api().confirmed_report(started.id());
    EXPECT_EQ(report.moves().at(0).known_pause_us(), 570'000);
    racks_->hold_moves = false;
    const api::Drain done = co_await finish(started);
    EXPECT_GE(done.pause().max_ms(), 570);
    EXPECT_GE(done.moves().pauses_over_limit(), 1);
    EXPECT_GE(done.moves().without_stats(), 1);
  });
}

TEST_F(AnswersTest, TheTotalsHaveAPauseThatIsToldAfterTheDrainHasEnded) {
  test([&]() -> Task<> {
    const api::Drain done = co_await finish(co_await start(request("r1-h01")));
    MoveRecord move;
    move.set_id(7);
    move.set_gang(done.id());
    move.set_source("r1-h01");
    move.set_outcome(MoveRecord::ABORTED);
    const std::string key = control_->ledger.moves.key(ledger::move_name(7));
    co_await store_.put(key, move.SerializeAsString());
    co_await coordinator().catch_up();
    const api::Drain later = co_await finish(co_await start(request("r1-h02")));
    const auto records = [&]() -> const Records& { return coordinator().records(); };
    const auto totals = [&] { return drain_api().list_drains().drains(0); };
    const api::Drain before = totals();

    move.set_outlasting_pause_us(7'800'000'000);
    co_await store_.put(key, move.SerializeAsString());
    co_await coordinator().catch_up();
    const api::Drain after = (co_await drain_api().confirmed_report(done.id())).drain();
    EXPECT_EQ(after.pause().max_ms(), 7'800'000);
    EXPECT_EQ(after.moves().pauses_over_limit(), before.moves().pauses_over_limit() + 1);
    EXPECT_EQ(totals().pause().max_ms(), after.pause().max_ms());
    EXPECT_EQ(after.moves().committed(), done.moves().committed());
    EXPECT_TRUE(has_news_since_start_of(records(), done.id(), later.id()));

    // A record that is damaged takes no pause out of the totals that were stored.
    const Names moves = records().moves_of(done.id());
    for (const std::string& name : moves) co_await damage(control_->ledger.moves.key(name));
    EXPECT_GE(totals().pause().max_ms(), done.pause().max_ms());
  });
}

TEST_F(AnswersTest, ARequestDoesNotJoinADrainThatWouldIgnoreItsLimits) {
  test([&]() -> Task<> {
    const api::Drain open = co_await start_held(request("r1"));
    std::vector<api::DrainRequest> stricter(5, request("r1"));
    stricter[0].set_cap_bits_per_second(kDefaultCap / 2);
    stricter[1].set_verify_full(true);
    stricter[2].set_max_pause_us(open.max_pause_us() / 2);
    stricter[3].add_to("r2");
    stricter[4].set_cpu_cores(1);
    for (const auto& each : stricter) EXPECT_EQ(co_await failure_of(start(each)), Error::kConflict);
    std::vector<api::DrainRequest> looser(4, request("r1"));
    looser[0].set_cap_bits_per_second(2 * kDefaultCap);
    looser[1].set_max_pause_us(2 * open.max_pause_us());
    looser[2].set_compress(false);
    looser[3].set_dedup(proto::Gang::OFF);
    for (const auto& each : looser) EXPECT_EQ(co_await failure_of(start(each)), Error::kConflict);
    api::DrainRequest same = request("r1");
    same.set_cap_bits_per_second(kDefaultCap);
    EXPECT_EQ((co_await start(same)).id(), open.id());
    racks_->hold_moves = false;
    co_await finish(open);
  });
}

TEST_F(AnswersTest, RunningTotalsIncludeOpenMoves) {
  test([&]() -> Task<> {
    racks_->progress.set_wire_bytes(1000);
    racks_->progress.set_slowdown(0.5);
    const api::Drain open = co_await start_held(request("r1-h01", "r2"));
    const auto progress = [&] { return drain_api().report(open.id()).drain(); };
    co_await eventually([&] { return progress().savings().wire_bytes() > 0; });
    EXPECT_EQ(progress().savings().wire_bytes(), progress().savings().open_bytes());
    EXPECT_EQ(progress().savings().wire_bytes() % 1000, 0);
    EXPECT_EQ(progress().worst_slowdown(), 0.5);
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(open)).savings().open_bytes(), 0);
  });
}

TEST_F(AnswersTest, ARefusalNamesWhatHoldsUpEachHost) {
  test([&]() -> Task<> {
    for (const auto* host : {"r2-h01", "r2-h02"}) racks_->set_disk(host, kMiB);
    co_await go_away("r2-h03");
    while ((co_await cluster_api().status()).hosts(3).disk_free_bytes() > kGiB) co_await sleep(5ms);
    const api::Plan plan = co_await drain_api().plan_drain(request("r1-h01", "r2"), "ada");
    EXPECT_EQ(plan.moves(0).refused(),
              "every host with memory for it is held up: r2-h01 (and 1 more) is short of disk for "
              "its pages, or a neighbour that mirrors them is; r2-h03 is unreachable");
  });
}

TEST_F(AnswersTest, ACapIsNotLoweredBelowWhatAReplicasRackCanKeep) {
  test([&]() -> Task<> {
    proto::ControlSettings control;
    control.set_rack("r3");
    co_await store_.put(coordinator().records().settings.key("other"), control.SerializeAsString());
    co_await coordinator().catch_up();
    const api::Drain open = co_await start_held(request("r1-h01", "r2"));
    const auto set_cap = [&](uint64_t cap) {
      api::UpdateDrain update;
      update.set_id(open.id());
      update.set_action(api::UpdateDrain::SET_CAP);
      update.set_cap_bits_per_second(cap);
      return failure_of(drain_api().update_drain(update, "ada"));
    };
    EXPECT_EQ(co_await set_cap(2'000'000), std::nullopt);
    coordinator().reconciler()->cluster.replica_racks[open.id()].insert("r3");
    EXPECT_EQ(co_await set_cap(3'000'000), std::nullopt) << "it can always be raised";
    EXPECT_EQ(co_await set_cap(kDefaultCap), std::nullopt);
    EXPECT_EQ(co_await set_cap(2'000'000), Error::kInvalid);
    EXPECT_EQ(co_await set_cap(20'000'000), std::nullopt);
  });
}

TEST_F(AnswersTest, ADryRunDoesNotCountTheDiskOfAMovingGuestTwice) {
  test([&]() -> Task<> {
    // An image takes 9.6 to 13.8 MiB on both of these hosts, so four fit and eight do not.
    co_await cordon("r2-h03");
    const auto& racks = coordinator().reconciler()->cluster.racks;
    for (const auto* host : {"r2-h01", "r2-h02"}) {
      racks_->set_disk(host, 80 * kMiB);
      co_await eventually([&] { return racks.health(host).disk_free == 80 * kMiB; });
    }
    co_await start_held(request("r1-h01", "r2"));
    co_await eventually([&] { return racks_->moving() == 4; });
    const api::Plan plan = co_await drain_api().plan_drain(request("r1-h01", "r2"));
    EXPECT_EQ(plan.moves_size(), 4);
    for (const auto& move : plan.moves()) EXPECT_EQ(move.refused(), "");
  });
}

TEST_F(AnswersTest, AForgottenHostKeepsItsCordon) {
  test([&]() -> Task<> {
    co_await cordon("r3-h03");
    racks_->set_away("r3-h03", true);
    api::ForgetHost forget;
    forget.set_host("r3-h03");
    co_await cluster_api().forget_host(forget, "ada");
    EXPECT_EQ(control_->ledger.hosts.find("r3-h03"), nullptr);
    EXPECT_TRUE(coordinator().records().cordoned("r3-h03"));
  });
}

TEST_F(AnswersTest, TheLatestDrainIsNotFoundByTheClock) {
  test([&]() -> Task<> {
    const api::Drain first = co_await drain("r3");
    co_await rewrite(control_->ledger.drains, first.id(),
                     [](auto& drain) { drain.set_started_unix_ms(unix_ms() + 2h / 1ms); });
    const api::Drain second = co_await drain("r2");
    EXPECT_EQ((co_await drain_api().confirmed_list()).drains(1).id(), second.id());
  });
}

TEST_F(AnswersTest, OnlyTheCallersRecentRebootIsTakenForTheOneThatIsAskedFor) {
  test([&]() -> Task<> {
    racks_->set_away("r1-h02", true);
    api::ConfirmOff off;
    off.set_host("r1-h02");
    while (co_await try_await(cluster_api().confirm_off(off, "ada"))) co_await sleep(10ms);
    const std::string name = "r1-h02-g01";
    co_await eventually([&] {
      const proto::GuestRecord record = guest(name);
      return record.epoch() > 1 && record.state() == proto::GuestRecord::RUNNING &&
             record.starting() == proto::GuestRecord::RUNNING;
    });
    const auto& log = coordinator().records().events;
    std::vector<std::string> keys;
    for (const auto& [key, event] : log.all()) keys.push_back(key);
    api::VmNames names;
    names.add_names(name);
    EXPECT_EQ(co_await failure_of(guest_api().reboot_vms(names, "ada")), Error::kConflict);

    for (const std::string& key : keys)
      co_await rewrite(log, key, [](auto& event) { event.set_actor("ada"); });
    co_await guest_api().reboot_vms(names, "ada");
    const proto::EventRecord latest = *log.find(keys.back());
    co_await rewrite(log, keys.back(), [&](auto& event) {
      event.set_kind("create");
      event.set_text("other " + name);
    });
    co_await rewrite(log, keys.front(), [&](auto& event) {
      event.set_kind("rebooted");
      event.set_subject(name);
    });
    EXPECT_EQ(co_await failure_of(guest_api().reboot_vms(names, "ada")), Error::kConflict);
    co_await rewrite(log, keys.back(), [&](auto& event) { event = latest; });
    for (const std::string& key : keys)
      co_await rewrite(log, key, [](auto& event) { event.set_unix_ms(unix_ms() - 24h / 1ms); });
    EXPECT_EQ(co_await failure_of(guest_api().reboot_vms(names, "ada")), Error::kConflict);
  });
}

TEST_F(AnswersTest, AHandoversAgeIsNotFoundByTheClock) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const Time began = now();
    const api::Drain started = co_await start(request("r1-h01"));
    co_await eventually([&] { return coordinator().records().uncommitted().size() == 4; });
    co_await eventually([&] {
      return guest("r1-h01-g01").uncommitted().move().source_check() == MoveRecord::CHECKED;
    });
    co_await rewrite(control_->ledger.guests, "r1-h01-g01", [](auto& guest) {
      guest.mutable_uncommitted()->mutable_move()->set_handed_over_unix_ms(unix_ms() - 1h / 1ms);
      guest.mutable_uncommitted()->mutable_move()->set_source_check(MoveRecord::NO_CHECK);
    });
    co_await sleep(1s);  // four looks of the coordinator
    if (now() < began + 1min) {
      EXPECT_NE(guest("r1-h01-g01").uncommitted().move().source_check(), MoveRecord::SKIPPED);
    }
  });
}

TEST_F(AnswersTest, OrdersAreWithdrawnBeforeAGroupsNewRuleIsConfirmed) {
  test(
      [&]() -> Task<> {
        racks_->hold_orders = true;
        co_await start(request("r1"));
        co_await eventually([&] { return racks_->held_orders.size() >= 2; });
        const auto given = racks_->held_orders;
        api::UpdateGroup rule;
        rule.set_name("db");
        rule.set_max_moving(1);
        while (co_await try_await(cluster_api().update_group(rule, "ada"))) co_await sleep(10ms);
        for (const proto::MoveOrder& order : given) {
          const MoveRecord* move = control_->ledger.moves.find(ledger::move_name(order.id()));
          EXPECT_TRUE(move != nullptr && move->outcome() == MoveRecord::NEVER_OPENED);
        }
      },
      "db");
}

TEST_F(AnswersTest, ADeadlineThatARacksOwnCapPreventsNamesThatRack) {
  test([&]() -> Task<> {
    api::SetRackCap own;
    own.set_rack("r1");
    own.set_cap_bits_per_second(4'000'000);
    co_await cluster_api().set_rack_cap(own, "ada");
    api::DrainRequest hurried = request("r1");
    hurried.set_deadline_seconds(1);
    const api::Plan plan = co_await drain_api().plan_drain(hurried);
    EXPECT_EQ(plan.cap_for_deadline(), 0);
    EXPECT_THAT(plan.deadline_obstacle(), HasSubstr("r1 has its own cap"));
  });
}

TEST_F(AnswersTest, AGuestThatComesBackCountsOnceMore) {
  test([&]() -> Task<> {
    const api::Drain started = co_await start_held(request("r1"));
    MoveRecord earlier;  // as if this guest had left once already
    earlier.set_id(77);
    earlier.set_gang(started.id());
    earlier.set_guest("r1-h01-g01");
    earlier.set_source("r1-h01");
    earlier.set_destination("r2-h01");
    earlier.set_outcome(MoveRecord::COMMITTED);
    etcd::Transaction transaction;
    control_->ledger.moves.put(transaction, ledger::move_name(77), 0, earlier);
    co_await control_->ledger.lineage.transact(transaction);
    racks_->hold_moves = false;
    const api::Drain done = co_await finish(started);
    EXPECT_EQ(done.moves().committed(), 13);
    EXPECT_EQ(done.moves().guests(), 13);
  });
}

TEST_F(AnswersTest, ALeaderIsNotSentTheCapOfItsRacksFormerName) {
  test([&]() -> Task<> {
    api::SetRackCap own;
    own.set_rack("r2");
    own.set_cap_bits_per_second(kDefaultCap / 4);
    co_await cluster_api().set_rack_cap(own, "ada");
    co_await eventually([&] { return racks_->cap("r2") == kDefaultCap / 4; });
    const auto& leaders = control_->ledger.leaders;
    etcd::Transaction transaction;
    leaders.overwrite(transaction, "former", *leaders.find("r2"));
    co_await control_->ledger.lineage.transact(transaction);
    for (const Time end = now() + 2s; now() < end; co_await sleep(1ms)) {
      if (racks_->cap("r2") != kDefaultCap / 4) throw Error(Error::kFailed, "it got another cap");
    }
  });
}

TEST_F(AnswersTest, AnUnreadableCordonIsACordon) {
  test([&]() -> Task<> {
    co_await damage(control_->ledger.places.key("r2"));
    const api::Plan plan = co_await drain_api().plan_drain(request("r1", "r2"));
    EXPECT_EQ(plan.moves_size(), 12);
    for (const auto& move : plan.moves()) EXPECT_NE(move.refused(), "");
    EXPECT_EQ(co_await failure_of(cordon("r2", false)), Error::kCorrupt);
  });
}

TEST_F(AnswersTest, TheGuestsOfAGroupWithUnreadableRulesStay) {
  test(
      [&]() -> Task<> {
        co_await damage(coordinator().records().groups.key("db"));
        const api::Drain done = co_await drain("r1");
        EXPECT_EQ(done.moves().refused(), 12);
        for (const auto& each : done.refusals())
          EXPECT_THAT(each.reason(), HasSubstr("unreadable"));
      },
      "db");
}

TEST_F(AnswersTest, AHostWithAnUnreadableRecordIsNotAskedForAnImage) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    const std::string holder = guest("r1-h01-g01").image().hosts(0);
    co_await damage(control_->ledger.hosts.key(holder));
    const api::ImageSource source = guest_api().locate_image("r1-h01-g01");
    for (const auto& each : source.holders()) EXPECT_NE(each.name(), holder);
  });
}

TEST_F(AnswersTest, AReportBlamesNoFaultForACommittedMove) {
  test([&]() -> Task<> {
    const api::Drain ended = co_await drain("r1-h01");
    const api::Report report = drain_api().report(ended.id());
    EXPECT_EQ(report.moves().rbegin()->abort_cause(), proto::MoveRecord::NOT_ABORTED);
    EXPECT_EQ(details_of(coordinator().reconciler()->cluster, report.moves().rbegin()->guest())
                  .moves()
                  .rbegin()
                  ->abort_cause(),
              proto::MoveRecord::NOT_ABORTED);
  });
}

}  // namespace
}  // namespace gangway::control

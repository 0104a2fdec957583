// A place that was called safe gets no guest, however it is spelt and whatever cannot be read.
#include "control/places/cordons.h"
#include "control/roll/roll_api.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using api::Roll;
using testing::HasSubstr;

class PlacesTest : public CoordinatorTest {
 protected:
  ledger::Ledger& ledger() { return control_->ledger; }
  const Records& records() { return coordinator().records(); }

  Task<> put(std::string key, std::optional<std::string> value) {
    etcd::Transaction transaction;
    transaction.writes[key] = value;
    co_await store_.etcd().transact(transaction, kTimeout);
    co_await coordinator().catch_up();
  }
  Task<> damage(std::string key) { return put(std::move(key), "\xff\xff"); }

  Task<> add_rack(std::string rack) {
    co_await racks_->add_rack(rack, 3, kHost);
    co_await eventually([&] { return racks_->cap(rack) > 0; });
  }
  bool spellings_share(uint64_t cap) {
    const uint64_t one = racks_->cap("r2"), other = racks_->cap("r02");
    return one + other <= cap && one + other > 0.99 * cap && std::min(one, other) > cap / 4;
  }
  Task<> remove_hosts_of(std::string rack) {
    const Names hosts = records().hosts_in(rack);
    for (const std::string& host : hosts) co_await put(ledger().hosts.key(host), std::nullopt);
  }

  Task<api::CordonResult> uncordon_as_bob(const std::string& place) {
    api::Cordon request;
    request.add_places(place);
    request.set_cordoned(false);
    return cluster_api().cordon(request, "bob");
  }

  // Returns once that rack's command may run.
  Task<api::AdvanceRoll> roll_to_its_command(std::string rack) {
    api::RollRequest request;
    request.add_racks(rack);
    request.set_runner(random_id());
    RollApi rolls(coordinator());
    api::AdvanceRoll next;
    next.set_id((co_await rolls.start(request, "ada")).id());
    next.set_runner(request.runner());
    while ((co_await rolls.advance(next, "ada")).run_now().empty()) co_await sleep(10ms);
    next.add_running(rack);
    co_return next;
  }
};

TEST_F(PlacesTest, ASafeRackThatIsRespeltInFullGetsGuestsOnlyOnceItIsUncordoned) {
  test([&]() -> Task<> {
    EXPECT_TRUE((co_await drain("r2")).safe_to_switch_off());
    co_await remove_hosts_of("r2");
    co_await add_rack("Rack-02");
    co_await cordon("r3");
    EXPECT_EQ((co_await drain("r1")).moves().committed(), 0);
    const api::Status status = co_await cluster_api().status();
    EXPECT_TRUE(std::ranges::all_of(status.racks(), &api::RackStatus::cordoned));

    EXPECT_EQ(co_await failure_of(cordon("Rack-02-h01", false)), Error::kConflict);
    EXPECT_EQ(co_await failure_of(uncordon_as_bob("Rack-02")), Error::kConflict);
    co_await cordon("Rack-02", false);
    EXPECT_EQ((co_await drain("r1")).moves().committed(), 12);
  });
}

TEST_F(PlacesTest, AnOpenDrainLeavesARespeltHostOfASafeRackAlone) {
  test([&]() -> Task<> {
    EXPECT_TRUE((co_await drain("r2")).safe_to_switch_off());
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r1"));
    co_await eventually([&] { return racks_->moving() > 0; });
    co_await add_rack("r02");
    co_await cordon("r3");
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(started)).result(), proto::DrainRecord::INCOMPLETE);
    EXPECT_EQ(guests_in("r02"), 0);
  });
}

TEST_F(PlacesTest, TheSpellingsOfARackShareItsOwnCap) {
  test([&]() -> Task<> {
    api::SetRackCap cap;
    cap.set_rack("r2");
    cap.set_cap_bits_per_second(kDefaultCap / 10);
    co_await cluster_api().set_rack_cap(cap, "ada");
    co_await add_rack("r02");
    co_await eventually([&] { return spellings_share(kDefaultCap / 10); });
    cap.set_rack("r02");
    cap.set_cap_bits_per_second(kDefaultCap / 2);
    co_await cluster_api().set_rack_cap(cap, "ada");
    co_await eventually([&] { return spellings_share(kDefaultCap / 2); });
  });
}

TEST_F(PlacesTest, OnlyALoweredCapWaitsForEarlierGrants) {
  test([&]() -> Task<> {
    api::SetRackCap cap;
    cap.set_rack("r2");
    cap.set_cap_bits_per_second(kDefaultCap / 4);
    co_await cluster_api().set_rack_cap(cap, "ada");
    racks_->exceeds_cap = true;
    cap.set_cap_bits_per_second(kDefaultCap / 2);
    co_await cluster_api().set_rack_cap(cap, "ada");
    co_await eventually([&] { return racks_->cap("r2") == kDefaultCap / 2; });

    cap.set_cap_bits_per_second(kDefaultCap / 4);
    TaskGroup request;
    request.start([&]() -> Task<> { co_await cluster_api().set_rack_cap(cap, "ada"); });
    co_await eventually([&] { return racks_->cap("r2") == kDefaultCap / 4; });
    for (int reports = 0; reports < 5; ++reports)
      co_await coordinator().reconciler()->cluster.racks.refresh("r2");
    EXPECT_EQ(request.running(), 1);
    racks_->exceeds_cap = false;
    co_await request.join();
  });
}

TEST_F(PlacesTest, TheSpellingsOfARackShareADrainsCap) {
  test([&]() -> Task<> {
    co_await add_rack("r02");
    racks_->hold_moves = true;
    auto slow = request("r1");
    slow.add_to("r2");
    slow.set_cap_bits_per_second(kDefaultCap / 10);
    co_await start(slow);
    co_await eventually([&] { return spellings_share(kDefaultCap / 10); });
  });
}

TEST_F(PlacesTest, AHostsNameIsNoSpellingOfARack) {
  test([&]() -> Task<> {
    proto::HostRecord host;
    host.set_name("r02");
    host.set_rack("r9");
    co_await put(ledger().hosts.key("r02"), host.SerializeAsString());
    co_await cordon("r02");
    EXPECT_FALSE(records().cordoned("r2-h01"));
  });
}

// `vm settle` and the moves of definitions ask this.
TEST_F(PlacesTest, AColleagueCannotGiveADomainToASafeHostThatIsRespeltOrUnreadable) {
  test([&]() -> Task<> {
    co_await drain("r2");
    co_await add_rack("r02");
    EXPECT_THAT(why_others_may_switch_off(records(), "r02-h01", "bob"), HasSubstr("ada"));
    EXPECT_EQ(why_others_may_switch_off(records(), "r02-h01", "ada"), "");
    co_await damage(ledger().places.key("r2"));
    EXPECT_THROW(why_others_may_switch_off(records(), "r2-h01", "bob"), Error);
    EXPECT_EQ(why_others_may_switch_off(records(), "r3-h01", "bob"), "");
  });
}

TEST_F(PlacesTest, ARackWhoseCordonIsUnreadableIsNotSafe) {
  test([&]() -> Task<> {
    const api::Drain done = co_await drain("r2");
    co_await cordon("r2", false);
    co_await damage(ledger().places.key("r2"));
    const api::Drain later = (co_await drain_api().confirmed_report(done.id())).drain();
    EXPECT_THAT(later.not_safe_because(), HasSubstr(ledger().places.key("r2")));
  });
}

TEST_F(PlacesTest, ARollDoesNotTakeARespeltRackForForgotten) {
  test([&]() -> Task<> {
    api::RollRequest request;
    request.add_racks("r2");
    request.set_runner(7);
    RollApi rolls(coordinator());
    api::AdvanceRoll next;
    next.set_id((co_await rolls.start(request, "ada")).id());
    next.set_runner(7);
    co_await remove_hosts_of("r2");
    co_await add_rack("r02");
    const Roll roll = co_await rolls.advance(next, "ada");
    EXPECT_EQ(roll.state(), Roll::STOPPED);
    EXPECT_THAT(roll.stopped_because(), HasSubstr("r02"));
  });
}

TEST_F(PlacesTest, AnUnreadableRollKeepsItsRackAndHoldsUpNoOther) {
  test([&]() -> Task<> {
    const api::AdvanceRoll first = co_await roll_to_its_command("r2");
    api::AdvanceRoll second = co_await roll_to_its_command("r3");
    co_await damage(ledger().rolls.key(first.id()));
    EXPECT_EQ(co_await failure_of(cordon("r2", false)), Error::kConflict);
    EXPECT_THAT(why_others_may_switch_off(records(), "r2-h01", "bob"), HasSubstr(first.id()));
    EXPECT_TRUE(records().place("r2").cordoned());

    second.add_outcomes()->set_rack("r3");
    for (Roll roll; roll.state() != Roll::DONE; co_await sleep(10ms)) {
      second.mutable_outcomes(0)->set_step(roll.racks().empty() ? Roll::Rack::RUNNING
                                                                : Roll::Rack::CHECKING);
      roll = co_await RollApi(coordinator()).advance(second, "ada");
    }
    EXPECT_FALSE(records().place("r3").cordoned());
  });
}

TEST_F(PlacesTest, AHoldOutlastsTheRecordOfItsRollUntilThatIsSaidToHaveEnded) {
  test([&]() -> Task<> {
    api::CancelRoll cancel;
    cancel.set_id((co_await roll_to_its_command("r2")).id());
    co_await put(ledger().rolls.key(cancel.id()), std::nullopt);
    EXPECT_EQ(co_await failure_of(cordon("r2", false)), Error::kConflict);
    cancel.set_ended(true);
    co_await RollApi(coordinator()).cancel(cancel, "bob");
    EXPECT_EQ(co_await failure_of(uncordon_as_bob("r2")), Error::kConflict);
    co_await cordon("r2", false);
  });
}

TEST_F(PlacesTest, AHostWhoseRecordIsUnreadableHasNotRebooted) {
  test([&]() -> Task<> {
    api::AdvanceRoll next = co_await roll_to_its_command("r2");
    racks_->going_down.insert("r2-h01");
    next.add_outcomes()->set_rack("r2");
    next.mutable_outcomes(0)->set_step(Roll::Rack::RUNNING);
    next.mutable_outcomes(0)->set_failure("has failed");
    co_await RollApi(coordinator()).advance(next, "ada");
    co_await damage(ledger().hosts.key("r2-h01"));
    EXPECT_EQ(co_await failure_of(cordon("r2", false)), Error::kConflict);
  });
}

TEST_F(PlacesTest, ARollThatWasNeverReadableHoldsUpNoCordon) {
  test([&]() -> Task<> {
    co_await roll_to_its_command("r2");
    co_await damage(ledger().rolls.key("r-unknown"));
    co_await cordon("r3");
    co_await cordon("r3", false);
    EXPECT_TRUE((co_await drain("r1")).safe_to_switch_off());
  });
}

TEST_F(PlacesTest, AReturnIsRefusedWhileOneOfItsDrainsIsUnreadable) {
  test([&]() -> Task<> {
    co_await cordon("r1");
    const api::Drain first = co_await drain("r1-h01");
    co_await drain("r1");
    co_await cordon("r1-h01");
    const std::string key = ledger().drains.key(first.id());
    const std::string stored = ledger().drains.find(first.id())->SerializeAsString();
    co_await damage(key);
    api::DrainRequest back;
    back.add_return_to("r1");
    back.add_return_to("r1-h01");
    EXPECT_EQ(co_await failure_of(start(back)), Error::kCorrupt);
    co_await put(key, stored);
    EXPECT_EQ((co_await finish(co_await start(back))).moves().committed(), 12);
  });
}

TEST_F(PlacesTest, AnUnreadableOpenDrainKeepsItsCordon) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    co_await damage(ledger().drains.key((co_await start(request("r1"))).id()));
    EXPECT_EQ(co_await failure_of(cordon("r1", false)), Error::kCorrupt);
    EXPECT_EQ(co_await failure_of(start(request("r1"))), Error::kCorrupt) << "a second drain";
    racks_->hold_moves = false;
  });
}

TEST_F(PlacesTest, ARollsCommandWaitsUntilNoDomainCanStartInItsRack) {
  test([&]() -> Task<> {
    co_await racks_->add_libvirt("r2-h01");
    bool can_ban = false;
    racks_->complete_answer = [&](const proto::AskLibvirt& question, proto::LibvirtAnswer& answer) {
      if (question.update_start_ban() && !can_ban) answer.set_error("no hook");
    };
    api::RollRequest request;
    request.add_racks("r2");
    request.set_runner(7);
    request.set_await_reboot(true);
    RollApi rolls(coordinator());
    api::AdvanceRoll next;
    next.set_id((co_await rolls.start(request, "ada")).id());
    next.set_runner(7);
    Roll roll;
    do roll = co_await rolls.advance(next, "ada");
    while (roll.racks(0).step() != Roll::Rack::RUNNING);
    EXPECT_EQ(roll.run_now(), "");
    EXPECT_THAT(roll.racks(0).waiting_for(), HasSubstr("no hook"));
    can_ban = true;
    EXPECT_EQ((co_await rolls.advance(next, "ada")).run_now(), "r2");

    // The ban outlasts the command on each host whose reboot is still due.
    next.add_outcomes()->set_rack("r2");
    next.mutable_outcomes(0)->set_step(Roll::Rack::RUNNING);
    co_await rolls.advance(next, "ada");
    co_await racks_->reboot("r2-h02");
    EXPECT_EQ((co_await racks_->ledger_of("r2-h01").going_down()).roll(), next.id());
    EXPECT_EQ((co_await racks_->ledger_of("r2-h02").going_down()).roll(), "");
    EXPECT_EQ((co_await racks_->ledger_of("r3-h01").going_down()).roll(), "");
  });
}

using GroupRuleTest = DomainsTest;

TEST_F(GroupRuleTest, ARuleThatIsSetAgainStillStopsAnOpenMove) {
  test([&]() -> Task<> {
    const auto is_listed = [&] { return vm("db-1").group() == "db"; };
    racks_->start_domain(kSource, "db-1", 2, kGuest).set_group("db");
    co_await eventually(is_listed);
    proto::GroupRecord group;
    group.set_name("db");
    group.set_separate_hosts(true);
    co_await cluster_api().set_group(group, "ada");
    racks_->hold_moves = true;
    api::DrainRequest move;
    move.add_guests("db-1");
    move.add_to(kDestination);
    const api::Drain started = co_await start(move);
    co_await eventually([&] { return cluster().records.moving().contains("db-1"); });
    co_await cluster_api().set_group(group, "ada");
    racks_->start_domain(kDestination, "db-2", 3, kGuest).set_group("db");
    co_await eventually([&] { return !cluster().records.moving().contains("db-1"); });
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(started)).moves().committed(), 0);
  });
}

}  // namespace
}  // namespace gangway::control

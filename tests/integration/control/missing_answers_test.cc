// An unreadable record is not an absent one, and a silent host holds up only what needs it.
#include <gmock/gmock.h>

#include "control/coordinator/reconciler.h"
#include "fixture.h"

namespace gangway::control {
namespace {

using proto::GuestRecord;
using testing::ElementsAre;
using testing::HasSubstr;

class MissingAnswersTest : public CoordinatorTest {
 protected:
  Task<> put(std::string key, std::string value) {
    co_await store_.put(std::move(key), std::move(value));
    co_await coordinator().catch_up();
  }
  Task<> damage(std::string key) { return put(std::move(key), "\xff\xff"); }
  ledger::Ledger& ledger() { return control_->ledger; }
};

TEST_F(MissingAnswersTest, AnUnreadableRecordOfTheCoordinatorIsReplaced) {
  test([&]() -> Task<> {
    const auto term = control_->election.term();
    co_await damage(ledger().elections.key(ledger::Ledger::kCoordinator));
    co_await eventually(
        [&] { return control_->election.term() != term && coordinator().leading(); });
    EXPECT_TRUE((co_await drain("r1")).safe_to_switch_off());
  });
}

TEST_F(MissingAnswersTest, AnUnreadableListOfSilentRacksDoesNotEndTheCoordinator) {
  failure_timeout_ = 10s;
  test([&]() -> Task<> {
    const auto& silences = coordinator().records().unreachable_racks;
    co_await damage(silences.key(kUnreachableRacks));
    proto::LeaderRecord nobody;
    nobody.set_host("r3-h01");
    nobody.set_address(store_.address(21999));
    co_await put(ledger().leaders.key("r3"), nobody.SerializeAsString());
    co_await eventually([&] { return silences.find(kUnreachableRacks) != nullptr; });
    EXPECT_THAT(silences.find(kUnreachableRacks)->racks(), ElementsAre("r3"));
  });
}

TEST_F(MissingAnswersTest, UnreadableSettingsRelaxNothing) {
  test([&]() -> Task<> {
    const auto& settings = coordinator().records().settings;
    proto::ControlSettings strict;
    strict.set_copies(3);
    co_await put(settings.key("other"), strict.SerializeAsString());
    co_await damage(settings.key("other"));
    // This host writes its own again.
    const std::string self = control_->network.identity().name;
    co_await damage(settings.key(self));
    EXPECT_EQ(coordinator().reconciler()->cluster.settings.copies, 3);
    co_await eventually([&] { return settings.find(self) != nullptr; });
    EXPECT_EQ(coordinator().reconciler()->cluster.settings.copies, 3);
  });
}

// These records have never been readable, as for a coordinator that has started since the damage.
TEST_F(MissingAnswersTest, SettingsThatWereNeverReadMayWantEveryReplica) {
  test([&]() -> Task<> {
    co_await drain("r1-h01", "r2");
    co_await damage(coordinator().records().settings.key("other"));
    co_await depose();
    GuestRecord rich = guest("r1-h01-g01");
    rich.mutable_image()->clear_hosts();
    for (const char* host : {"r2-h01", "r2-h02", "r2-h03"}) rich.mutable_image()->add_hosts(host);
    co_await put(ledger().guests.key("r1-h01-g01"), rich.SerializeAsString());
    // By the end of a later repair, the first image has been looked at.
    GuestRecord poor = guest("r1-h01-g02");
    poor.mutable_image()->mutable_hosts()->RemoveLast();
    co_await put(ledger().guests.key("r1-h01-g02"), poor.SerializeAsString());
    co_await eventually([&] { return guest("r1-h01-g02").image().hosts_size() == 2; });
    EXPECT_EQ(guest("r1-h01-g01").image().hosts_size(), 3);
  });
}

TEST_F(MissingAnswersTest, AGuestThatWasNeverReadMayBeOfAnyGroupThatHasRules) {
  test(
      [&]() -> Task<> {
        co_await damage(ledger().guests.key("stranger"));
        EXPECT_EQ((co_await drain("r1-h01")).moves().committed(), 4);
        proto::GroupRecord group;
        group.set_name("replicas");
        group.set_max_moving(1);
        co_await cluster_api().set_group(group, "ada");
        const api::Drain done = co_await drain("r1-h02");
        EXPECT_EQ(done.moves().committed(), 0);
        for (const auto& refusal : done.refusals())
          EXPECT_THAT(refusal.reason(), HasSubstr("guests/stranger is unreadable"));

        group.set_separate_hosts(true);
        co_await cluster_api().set_group(group, "ada");
        const ClusterView& cluster = coordinator().reconciler()->cluster;
        const Names& hosts = cluster.records.hosts_in("r2");
        for (const std::string& host : hosts)
          EXPECT_FALSE(cluster.fits(guest("r1-h02-g01").definition(), host));
      },
      "replicas");
}

TEST_F(MissingAnswersTest, ADrainSaysThatItsCountsMayLackAnUnreadableMove) {
  test([&]() -> Task<> {
    co_await drain("r1-h01");
    co_await damage(ledger().moves.key(ledger().moves.readable().begin()->first));
    EXPECT_EQ((co_await drain("r1-h02", "r2")).moves().unreadable(), 0);  // that was another's
    co_await damage(ledger().moves.key("0000000000000001"));
    EXPECT_EQ((co_await drain("r1-h03", "r3")).moves().unreadable(), 1);
  });
}

TEST_F(MissingAnswersTest, ALeaderTakesAnUnreadableCordonForOne) {
  test([&]() -> Task<> {
    co_await damage(ledger().places.key("r2-h01"));
    co_await cordon("r2-h02");
    co_await eventually([&] { return racks_->is_told_of_cordon("r2-h02"); });
    EXPECT_TRUE(racks_->is_told_of_cordon("r2-h01"));
  });
}

TEST_F(MissingAnswersTest, AnUnreadableLastEventKeepsItsNumber) {
  test([&]() -> Task<> {
    const auto& log = coordinator().records().events;
    co_await cordon("r2-h01");
    const std::string last = log.readable().rbegin()->first;
    co_await damage(log.key(last));
    co_await depose();
    co_await cordon("r2-h02");
    EXPECT_TRUE(log.unreadable().contains(last));
    EXPECT_GT(log.readable().rbegin()->first, last);
  });
}

TEST_F(MissingAnswersTest, TheStatusCountsNoGuestAsRunningThatIsListedAsUnknown) {
  test([&]() -> Task<> {
    co_await damage(ledger().hosts.key("r1-h01"));
    const api::Status status = co_await cluster_api().status();
    EXPECT_EQ(status.guests().at("running"), 8);
    EXPECT_TRUE(status.guests().contains("unknown"));
  });
}

TEST_F(MissingAnswersTest, NoCommandTakesAnUnreadableRecordForNone) {
  test([&]() -> Task<> {
    const std::string id = (co_await drain("r1-h01")).id();
    co_await damage(ledger().drains.key(id));
    EXPECT_EQ(co_await failure_of(drain_api().confirmed_report(id)), Error::kCorrupt);
    EXPECT_THAT(drain_api().list_drains().unreadable(), ElementsAre(id));

    co_await damage(coordinator().records().groups.key("db"));
    EXPECT_EQ(co_await failure_of(cluster_api().delete_group("db", "ada")), Error::kCorrupt);

    co_await damage(ledger().hosts.key("r3-h03"));
    api::ForgetHost forget;
    forget.set_host("r3-h03");
    EXPECT_EQ(co_await failure_of(cluster_api().forget_host(forget, "ada")), Error::kCorrupt);
    api::ConfirmOff off;
    off.set_host("r3-h03");
    EXPECT_EQ(co_await failure_of(cluster_api().confirm_off(off, "ada")), Error::kCorrupt);
    EXPECT_EQ(co_await failure_of(cordon("r3-h03")), Error::kCorrupt);

    co_await damage(ledger().guests.key("r1-h02-g01"));
    const api::Status status = co_await cluster_api().status();
    EXPECT_TRUE(status.guests().contains("unreadable"));
  });
}

TEST_F(MissingAnswersTest, ARestartWaitsForAnUnreadableDispute) {
  test([&]() -> Task<> {
    co_await damage(ledger().disputes.key("r3-h01"));
    co_await racks_->reboot("r1-h01");
    co_await eventually([&] { return events("down") + events("rebooted") > 0; });
    EXPECT_EQ(events("rebooted"), 0);
    co_await eventually([&] { return !guest("r1-h01-g01").last_error().empty(); });
    EXPECT_THAT(guest("r1-h01-g01").last_error(), HasSubstr("unreadable record"));
  });
}

// The ninth start comes over a minute after the command.
TEST_F(MissingAnswersTest, AnAdministratorsRebootCountsUntilTheGuestRuns) {
  test([&]() -> Task<> {
    co_await damage(ledger().disputes.key("r3-h01"));
    co_await racks_->reboot("r1-h01");
    const std::string name = "r1-h01-g01";
    co_await eventually([&] { return !guest(name).last_error().empty(); });
    racks_->fails_to_start = [&](const std::string&) { return guest(name).epoch() < 10; };
    api::VmNames names;
    names.add_names(name);
    co_await guest_api().reboot_vms(names, "ada");
    co_await eventually([&] { return guest(name).state() == GuestRecord::RUNNING; });
  });
}

TEST_F(MissingAnswersTest, AnAdministratorsRebootDoesNotCountForTheNextLoss) {
  test([&]() -> Task<> {
    co_await damage(ledger().disputes.key("r3-h01"));
    const std::string name = "r1-h01-g01";
    co_await racks_->reboot("r1-h01");
    co_await eventually([&] { return !guest(name).last_error().empty(); });
    api::VmNames names;
    names.add_names(name);
    co_await guest_api().reboot_vms(names, "ada");
    co_await eventually([&] { return guest(name).state() == GuestRecord::RUNNING; });

    const GuestRecord before = guest(name);
    co_await racks_->reboot(before.owner());
    co_await eventually([&] {
      return guest(name).epoch() != before.epoch() ||
             guest(name).last_error().find("unreadable record") != std::string::npos;
    });
    EXPECT_EQ(guest(name).epoch(), before.epoch());
  });
}

TEST_F(MissingAnswersTest, AHostThatFellSilentWhileItsRecordWasUnreadableIsNotLive) {
  test([&]() -> Task<> {
    const RackLinks& racks = coordinator().reconciler()->cluster.racks;
    const std::string record = ledger().hosts.find("r1-h02")->SerializeAsString();
    co_await damage(ledger().hosts.key("r1-h02"));
    racks_->set_away("r1-h02", true);
    racks_->set_away("r1-h03", true);
    co_await eventually([&] { return racks.unreachable("r1-h03"); });
    co_await put(ledger().hosts.key("r1-h02"), record);
    co_await eventually([&] { return racks.unreachable("r1-h02"); });
  });
}

TEST_F(MissingAnswersTest, ADrainTakesInTheGuestsOfAHostWhoseRecordIsRepaired) {
  test([&]() -> Task<> {
    const std::string record = ledger().hosts.find("r1-h02")->SerializeAsString();
    co_await damage(ledger().hosts.key("r1-h02"));
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r1"));
    co_await put(ledger().hosts.key("r1-h02"), record);
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(started)).moves().committed(), 12);
  });
}

TEST_F(MissingAnswersTest, ADrainWaitsForAnOpenMoveThatAnUnreadableRecordHides) {
  test([&]() -> Task<> {
    co_await drain("r1-h01", "r2");
    co_await drain("r1-h02", "r2");
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r1", "r3"));
    const Records& records = coordinator().reconciler()->cluster.records;
    co_await eventually([&] { return records.moving().size() == 4; });
    const auto awaited = [&] {
      return coordinator().reconciler()->progress(started.id(), {}).waiting_for();
    };

    std::map<std::string, std::string> sound;
    sound[ledger().hosts.key("r1-h03")] = ledger().hosts.find("r1-h03")->SerializeAsString();
    co_await damage(ledger().hosts.key("r1-h03"));
    co_await depose();
    EXPECT_THAT(awaited(), HasSubstr("the move of r1-h03-g01"));

    const Names moving = records.moving();
    for (const std::string& name : moving) {
      sound[ledger().guests.key(name)] = guest(name).SerializeAsString();
      co_await damage(ledger().guests.key(name));
    }
    EXPECT_THAT(awaited(), HasSubstr("guests/r1-h03-g01, which is unreadable"));

    for (const auto& [key, value] : sound) co_await put(key, value);
    racks_->hold_moves = false;
    EXPECT_EQ((co_await finish(started)).moves().committed(), 4);
  });
}

TEST_F(MissingAnswersTest, ResendsAreCountedThoughADestinationsRecordIsUnreadable) {
  test([&]() -> Task<> {
    racks_->set_slow("r1-h03");  // so the drain stays open
    const api::Drain started = co_await start(request("r1", "r2"));
    co_await eventually(
        [&] { return ledger().moves.readable().size() >= 8 && guests_in("r2") == 8; });
    co_await damage(ledger().hosts.key(guest("r1-h01-g01").owner()));
    api::UpdateDrain cancel;
    cancel.set_action(api::UpdateDrain::CANCEL);
    cancel.set_id(started.id());
    co_await drain_api().update_drain(cancel, "ada");
    EXPECT_THAT((co_await finish(started)).uncounted_racks(), ElementsAre("r2"));
    EXPECT_EQ(racks_->sources_in_tally(), 2);
  });
}

TEST_F(MissingAnswersTest, ADryRunNamesASilentHostWithoutGuestsUntilItIsKnownToBeOff) {
  test([&]() -> Task<> {
    co_await racks_->add_libvirt("r3-h01");
    racks_->set_away("r3-h01", true);
    co_await eventually(
        [&] { return coordinator().reconciler()->cluster.racks.unreachable("r3-h01"); });
    EXPECT_THAT((co_await drain_api().plan_drain(request("r3"))).obstacles(),
                testing::ElementsAre(testing::HasSubstr("confirm-off r3-h01")));
    co_await confirm_off("r3-h01");
    EXPECT_THAT((co_await drain_api().plan_drain(request("r3"))).obstacles(),
                testing::ElementsAre(testing::HasSubstr("confirm-off r3-h01 --stays-off")));
    co_await confirm_off("r3-h01", /*stays_off=*/true);
    EXPECT_THAT((co_await drain_api().plan_drain(request("r3"))).obstacles(), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace gangway::control

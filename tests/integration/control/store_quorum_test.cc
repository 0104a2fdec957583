// Drains of hosts on which members of the store run.
#include <gmock/gmock.h>

#include "control/roll/roll_api.h"
#include "control/state/control_host_place.h"
#include "control/state/reserves.h"
#include "fixture.h"

namespace gangway::control {
namespace {

using testing::HasSubstr;

// The members c1 and c2 are also hosts for guests, in the racks "rack-c1" and "rack-c2".
class StoreQuorumTest : public CoordinatorTest {
 protected:
  StoreQuorumTest() : CoordinatorTest(3) { settings_.store_members = store_.members(); }

  Task<> add_hosts(std::string rack = "") {
    for (const std::string name : {"c1", "c2"}) {
      proto::HostRecord host;
      host.set_name(name);
      host.set_rack(rack.empty() ? "rack-" + name : rack);
      co_await store_.put(control_->ledger.hosts.key(name), host.SerializeAsString());
    }
  }
  Task<> put_control_host(std::string name, std::string rack) {
    proto::ControlSettings control;
    control.set_address(store_.address(21001));  // where nothing listens
    control.set_rack(rack);
    co_await store_.put(coordinator().records().settings.key(name), control.SerializeAsString());
  }
  Task<> expect_refusal(std::string rack) {
    EXPECT_EQ(co_await failure_of(drain_api().plan_drain(request(rack))), Error::kConflict);
    EXPECT_EQ(co_await failure_of(start(request(rack))), Error::kConflict);
  }
  Task<> kill_member(int member) {
    store_.kill(member);
    co_await store_.healthy(2);
    while (co_await try_await(coordinator().catch_up())) co_await sleep(20ms);
  }
  Task<api::Drain> ask_again(api::Drain drain) {
    api::WatchDrain watch;
    watch.set_id(drain.id());
    return drain_api().watch_drain(watch);
  }
};

TEST_F(StoreQuorumTest, AMemberThatWasCalledSafeIsNotCountedOnUntilItIsUncordoned) {
  test([&]() -> Task<> {
    co_await add_hosts();
    EXPECT_TRUE((co_await drain("rack-c1")).safe_to_switch_off());
    co_await expect_refusal("rack-c2");
    co_await cordon("rack-c1", false);
    EXPECT_TRUE((co_await drain("rack-c2")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, RefusesToTakeAwayTheStoresMajority) {
  test([&]() -> Task<> {
    co_await add_hosts("both");
    co_await expect_refusal("both");
    EXPECT_EQ((co_await drain("c1")).result(), proto::DrainRecord::DRAINED);
  });
}

TEST_F(StoreQuorumTest, ARollStartsNoRackThatTheStoreNeeds) {
  test([&]() -> Task<> {
    co_await add_hosts();
    RollApi rolls(coordinator());
    api::RollRequest request;
    for (const char* rack : {"rack-c1", "rack-c2"}) request.add_racks(rack);
    request.set_runner(7);
    request.set_at_once(2);
    EXPECT_EQ(co_await failure_of(rolls.start(request, "ada")), Error::kConflict);
    request.set_at_once(1);
    api::AdvanceRoll next;
    next.set_id((co_await rolls.start(request, "ada")).id());
    next.set_runner(7);
    co_await kill_member(2);
    const api::Roll roll = co_await rolls.advance(next, "ada");
    EXPECT_THAT(roll.racks(0).waiting_for(), HasSubstr("c2 is down"));
    EXPECT_FALSE(coordinator().records().cordoned("c1"));
  });
}

TEST_F(StoreQuorumTest, AMemberThatIsDownIsNotCountedOn) {
  test([&]() -> Task<> {
    co_await add_hosts();
    co_await kill_member(2);
    co_await expect_refusal("rack-c1");
    EXPECT_TRUE((co_await drain("rack-c2")).safe_to_switch_off());
    EXPECT_TRUE((co_await drain("r1")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, AMemberWithADnsNameMayBeAnyHostOfItsRackThatHasAnIpAddress) {
  test([&]() -> Task<> {
    proto::ControlSettings control;
    control.set_address("localhost:21001");  // where nothing listens
    control.set_rack("r3");
    co_await store_.put(coordinator().records().settings.key("c1"), control.SerializeAsString());
    co_await kill_member(2);
    co_await expect_refusal("r3-h01");
    EXPECT_TRUE((co_await drain("r2-h01")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, ATrialOnEitherLoopbackAddressCountsAsSeveralMachines) {
  test([&]() -> Task<> {
    const Records& records = coordinator().records();
    for (const std::string address : {"127.0.0.1:1", "[::1]:1"}) {
      EXPECT_FALSE(is_same_machine(address, address)) << address;
      proto::ControlSettings control;
      control.set_address(address);  // where nothing listens
      control.set_rack("r3");
      for (const auto* host : {"r3-h01", "forgotten"}) control.add_housemates()->set_host(host);
      co_await store_.put(records.settings.key("c1"), control.SerializeAsString());
      co_await coordinator().catch_up();
      for (const auto* host : {"r3-h01", "forgotten"})
        EXPECT_FALSE(is_control_host_in(records, {}, {host}, "c1", address)) << address << host;
    }
  });
}

TEST_F(StoreQuorumTest, AHostUnderAControlDaemonsKernelIsItsMachineWhateverTheirAddresses) {
  test([&]() -> Task<> {
    proto::ControlSettings control;
    control.set_address("0.0.0.0:1");  // no trial's address, and nothing listens there
    control.set_rack("r3");
    control.set_boot_id("boot+");
    co_await racks_->reboot("r3-h01");
    // That one has rebooted since, and the control daemon has not returned.
    control.add_housemates()->set_host("r3-h02");
    co_await store_.put(coordinator().records().settings.key("c1"), control.SerializeAsString());
    co_await kill_member(2);
    co_await expect_refusal("r3-h01");
    co_await expect_refusal("r3-h02");
    EXPECT_TRUE((co_await drain("r3-h03")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, AControlDaemonListsTheHostsOfItsMachineUntilTheyAreSeenElsewhere) {
  settings_.boot_id = "boot+";
  test([&]() -> Task<> {
    const auto& settings = coordinator().records().settings;
    const std::string self = control_->network.identity().name;
    const auto lists = [&](const Names& hosts) {
      Names found;
      for (const auto& mate : value_at(settings.all(), self).record.housemates())
        found.insert(mate.host());
      return found == hosts;
    };
    proto::ControlSettings before_reboot;
    before_reboot.add_housemates()->set_host("r3-h02");
    before_reboot.mutable_housemates(0)->set_boot_id("boot");
    co_await store_.put(settings.key(self), before_reboot.SerializeAsString());
    co_await racks_->reboot("r3-h01");
    co_await eventually([&] { return lists({"r3-h01", "r3-h02"}); });
    co_await racks_->reboot("r3-h01");
    co_await eventually([&] { return lists({"r3-h02"}); });
  });
}

TEST_F(StoreQuorumTest, SafeIsTakenBackWhileAnotherMemberIsDown) {
  test([&]() -> Task<> {
    co_await add_hosts();
    const api::Drain done = co_await drain("rack-c1");
    co_await kill_member(2);
    const api::Drain later = co_await ask_again(done);
    EXPECT_FALSE(later.safe_to_switch_off());
    EXPECT_THAT(later.not_safe_because(), HasSubstr("no majority without c1 while c2 is down"));

    store_.start(2);
    co_await store_.healthy(3);
    EXPECT_TRUE((co_await ask_again(done)).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, AMemberIsInTheRackThatItsControlHostNames) {
  test([&]() -> Task<> {
    co_await put_control_host("c1", "r2");
    co_await put_control_host("c2", "r3");
    co_await eventually([&] { return coordinator().records().settings.all().size() == 3; });
    EXPECT_TRUE((co_await drain("r2")).safe_to_switch_off());
    co_await expect_refusal("r3");
    EXPECT_TRUE((co_await drain("r3-h01")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, AMemberThatNamesNoRackMayBeInAny) {
  test([&]() -> Task<> {
    co_await put_control_host("c1", "");
    co_await put_control_host("c2", "");
    co_await expect_refusal("r2");  // it may have both
    EXPECT_TRUE((co_await drain("r2-h01")).safe_to_switch_off());
    co_await put_control_host("c2", "r3");
    EXPECT_TRUE((co_await drain("r2")).safe_to_switch_off());
    co_await expect_refusal("r3");
  });
}

TEST_F(StoreQuorumTest, AMemberWhoseRecordIsAnotherMachinesMayBeInAnyRack) {
  test([&]() -> Task<> {
    const auto put_record_of = [&](std::string member_address) -> Task<> {
      proto::ControlSettings control;
      control.set_address(store_.address(21001));
      control.set_rack("outside");
      control.set_member_address(member_address);
      co_await store_.put(coordinator().records().settings.key("c2"), control.SerializeAsString());
      co_await coordinator().catch_up();
    };
    co_await put_control_host("c1", "r2");
    co_await put_record_of(store_.address(20990));
    co_await expect_refusal("r2");
    co_await put_record_of(store_.members().at("c2"));
    EXPECT_TRUE((co_await drain("r2")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, TheLastControlDaemonMayBeInAnyRackIfItNamesNone) {
  settings_.rack = "";
  test([&]() -> Task<> {
    co_await eventually([&] { return coordinator().records().settings.all().size() == 1; });
    co_await expect_refusal("r3");
    EXPECT_TRUE((co_await drain("r3-h01")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, TheRackOfTheLastControlDaemonThatAnswersIsNeeded) {
  settings_.rack = "r3";
  test([&]() -> Task<> {
    co_await put_control_host("c1", "outside");
    co_await put_control_host("c2", "outside");
    co_await eventually([&] { return coordinator().records().settings.all().size() == 3; });
    co_await expect_refusal("r3");
  });
}

TEST_F(StoreQuorumTest, AControlHostWhoseRackIsUnknownMayBeInAny) {
  test([&]() -> Task<> {
    co_await put_control_host("c1", "r3");
    co_await put_control_host("c2", "row-b");
    co_await expect_refusal("r3");
    co_await put_control_host("c2", "outside");
    EXPECT_TRUE((co_await drain("r3")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, ARackIsRecognisedInAnotherSpelling) {
  test([&]() -> Task<> {
    co_await put_control_host("c1", "R1");
    for (const char* spelling : {"r-01", "Rack_01", "1"}) {
      co_await put_control_host("c2", spelling);
      co_await expect_refusal("r1");
    }
    EXPECT_TRUE((co_await drain("r2")).safe_to_switch_off());
  });
}

TEST_F(StoreQuorumTest, AMemberWithAnotherNameThanItsControlHostIsKnownByItsAddress) {
  // Only the placing of members reads these two. Nothing listens at the control hosts' port.
  for (const char* member : {"c1", "c2"}) settings_.store_members[member] = "localhost:2";
  test([&]() -> Task<> {
    proto::ControlSettings control;
    control.set_address("localhost:1");
    control.set_rack("r1");
    co_await store_.put(coordinator().records().settings.key("ctl"), control.SerializeAsString());
    co_await expect_refusal("r1");
  });
}

TEST_F(StoreQuorumTest, AMemberIsNotCountedOnWhileARollsCommandRunsInItsRack) {
  test([&]() -> Task<> {
    co_await put_control_host("c1", "r2");
    co_await put_control_host("c2", "r3");
    co_await racks_->add_libvirt("r2-h01");
    RollApi rolls(coordinator());
    api::RollRequest request;
    request.add_racks("r2");
    request.set_runner(7);
    api::AdvanceRoll next;
    next.set_id((co_await rolls.start(request, "ada")).id());
    next.set_runner(7);
    while ((co_await rolls.advance(next, "ada")).run_now().empty()) co_await sleep(10ms);
    racks_->start_domain("r2-h01", "web", 1, kGuest);
    co_await eventually([&] { return guests_in("r2") == 1; });
    co_await expect_refusal("r3");
  });
}

TEST_F(StoreQuorumTest, ARackWhoseHostsAreForgottenStillHoldsItsControlHost) {
  test([&]() -> Task<> {
    co_await add_hosts();
    proto::ControlSettings control;
    control.set_address(store_.address(21001));
    control.set_rack("r9");
    control.set_boot_id("old");
    proto::HostRecord last;
    last.set_name("r9-h01");
    last.set_rack("r9");
    last.set_boot_id("old");
    const auto& hosts = control_->ledger.hosts;
    const etcd::Transaction place{
        .writes = {{coordinator().records().settings.key("c1"), control.SerializeAsString()},
                   {hosts.key("c1"), std::nullopt},
                   {hosts.key(last.name()), last.SerializeAsString()}}};
    co_await store_.etcd().transact(place, kTimeout);
    RollApi rolls(coordinator());
    api::RollRequest request;
    request.add_racks("r9");
    request.set_runner(7);
    request.set_await_reboot(true);
    api::AdvanceRoll next;
    next.set_id((co_await rolls.start(request, "ada")).id());
    next.set_runner(7);
    while ((co_await rolls.advance(next, "ada")).run_now().empty()) co_await sleep(10ms);
    const etcd::Transaction forget{.writes = {{hosts.key(last.name()), std::nullopt}}};
    co_await store_.etcd().transact(forget, kTimeout);
    co_await coordinator().catch_up();
    next.add_outcomes()->set_rack("r9");
    next.mutable_outcomes(0)->set_step(api::Roll::Rack::RUNNING);
    EXPECT_EQ((co_await rolls.advance(next, "ada")).racks(0).waiting_for(), "c1 has not rebooted");
    co_await expect_refusal("c2");
  });
}

TEST_F(StoreQuorumTest, ARefusalNamesTheForgottenHostWhoseCordonCausesIt) {
  test([&]() -> Task<> {
    co_await add_hosts();
    proto::ControlSettings control;
    control.set_address(store_.address(21001));
    control.set_rack("r9");
    const etcd::Transaction forget{
        .writes = {{coordinator().records().settings.key("c1"), control.SerializeAsString()},
                   {control_->ledger.hosts.key("c1"), std::nullopt}}};
    co_await cordon("c1");
    co_await store_.etcd().transact(forget, kTimeout);
    api::Drain none;
    const auto refusal = co_await try_await(start(request("c2")), none);
    EXPECT_THAT(refusal ? refusal->what() : "", HasSubstr("`gangway uncordon c1`"));
    co_await cordon("c1", false);
    EXPECT_EQ(co_await failure_of(start(request("c2"))), std::nullopt);
  });
}

}  // namespace
}  // namespace gangway::control

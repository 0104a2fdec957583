// What the coordinator makes of the hosts' inventories.
#include "control/requests/vm_queries.h"
#include "domains_fixture.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(DomainsTest, ADomainIsListedAndTakesRoomWithoutARecord) {
  test([&]() -> Task<> {
    EXPECT_EQ(control_->ledger.guests.find("web"), nullptr);
    EXPECT_EQ(vm().state(), "running");
    EXPECT_EQ(cluster().free_memory(kSource), kHost - kGuest);
    EXPECT_EQ((co_await cluster_api().status()).guests().at("running"), 13);
    racks_->libvirt(kSource).domains.clear();
    co_await eventually([&] { return vm().name().empty(); });
    EXPECT_EQ(cluster().free_memory(kSource), kHost);
  });
}

TEST_F(DomainsTest, ALabelIsListedWithoutAReportFromTheRacksLeader) {
  test([&]() -> Task<> {
    co_await racks_->listen_for_settle(kSource);
    co_await eventually(
        [&] { return !cluster().ledger.hosts.find(kSource)->address().ends_with(":1"); });
    racks_->only_moves_change_domains = true;
    racks_->router_of(kSource).on<proto::LabelDomain>(
        net::Allow::kControl, [&](auto& labels, net::Call&) -> Task<proto::Done> {
          auto& domain = racks_->libvirt(kSource).domains.begin()->second;
          domain.mutable_definition()->set_group(labels.group());
          co_return proto::Done();
        });
    api::LabelVm asked;
    asked.set_name("web");
    asked.set_group("db");
    const api::VmList labelled = co_await DomainApi(coordinator()).label(asked, "ada");
    EXPECT_EQ(labelled.vms(0).group(), "db");
  });
}

TEST_F(DomainsTest, AHostWhoseRecordIsUnreadableIsCalledSilentAndItsDomainsStayListed) {
  test([&]() -> Task<> {
    co_await eventually([&] { return !cluster().rosters.of(kSource).active().empty(); });
    co_await store_.put(control_->ledger.hosts.key(kSource), "\xff\xff");
    co_await eventually([&] { return cluster().inventory.listing(kSource).domains.empty(); });
    EXPECT_EQ(vm().state(), "unknown");
    EXPECT_EQ(vm().host(), kSource);
    api::ListVms in_its_rack;
    in_its_rack.set_on("r3");
    EXPECT_THAT(list_matching(cluster(), in_its_rack).silent_hosts(), ElementsAre(kSource));
  });
}

TEST_F(DomainsTest, AMoveLeavesOnlyASavedDefinition) {
  test([&]() -> Task<> {
    DomainApi domains(coordinator());
    EXPECT_EQ(co_await failure_of(domains.saved("web")), Error::kNotFound);
    const api::Drain done = co_await drain("r3", "r2");
    EXPECT_TRUE(done.safe_to_switch_off()) << done.not_safe_because();
    EXPECT_EQ(done.savings().memory_bytes(), kGuest);
    EXPECT_EQ(vm().host(), kDestination);
    EXPECT_EQ(control_->ledger.guests.find("web"), nullptr);
    EXPECT_EQ((co_await domains.saved("web")).author(), kSource);
  });
}

TEST_F(DomainsTest, AfterACommitTheOldListsCountForNothing) {
  test([&]() -> Task<> {
    racks_->libvirt(kDestination).is_mute = true;
    const api::Drain started = co_await start_until_committed();
    for (int look = 0; look < 2; ++look) {  // the source still lists its paused copy
      EXPECT_EQ(vm().host(), kDestination);
      EXPECT_EQ(cluster().free_memory(kDestination), kHost - kGuest);
      co_await look_at(kSource);
    }
    racks_->libvirt(kSource).domains.clear();
    const proto::DrainRecord record = *control_->ledger.drains.find(started.id());
    const SafetyEvidence evidence =
        co_await ask_libvirts(cluster(), cluster().records.hosts_in(record));
    EXPECT_THAT(why_not_safe(cluster(), record, evidence), HasSubstr("tidying up after web"));
    racks_->hold_settling = false;  // only the coordinator's reminder makes them look again
    const api::Drain done = co_await finish(started);
    EXPECT_TRUE(done.safe_to_switch_off());
    EXPECT_EQ(done.moves().guests(), 1);
    EXPECT_EQ(control_->ledger.moves.all().size(), 1);
  });
}

TEST_F(DomainsTest, ANewCoordinatorTakesNoHostForEmptyThatHasGivenNoList) {
  test([&]() -> Task<> {
    racks_->libvirt(kSource).is_mute = racks_->libvirt(kDestination).is_mute = true;
    co_await depose();
    const api::Drain started = co_await start(request("r3", "r2"));
    const auto awaited = [&] {
      return coordinator().reconciler()->progress(started.id()).waiting_for();
    };
    co_await eventually([&] { return awaited() == kSource + " to list its domains"; });
    EXPECT_THAT(cluster().inventory.silent_hosts(), Contains(kSource));
    racks_->libvirt(kSource).is_mute = false;
    co_await eventually([&] { return awaited().starts_with("web: every host with memory"); });
    racks_->libvirt(kDestination).is_mute = false;
    EXPECT_EQ((co_await finish(started)).moves().committed(), 1);
  });
}

TEST_F(DomainsTest, ARackIsSafeOnlyWhileItsHostsAnswerOrStayOff) {
  test([&]() -> Task<> {
    const api::Drain done = co_await drain("r3", "r2");
    co_await go_away(kSource);
    EXPECT_THAT((co_await finish(done)).not_safe_because(), HasSubstr("confirm-off " + kSource));
    EXPECT_THAT(cluster().inventory.silent_hosts(), ElementsAre(kSource));
    co_await confirm_off(kSource);  // as fencing does, which may switch it on again at once
    EXPECT_THAT((co_await finish(done)).not_safe_because(), HasSubstr("may have booted"));
    EXPECT_THAT(cluster().inventory.silent_hosts(), ElementsAre(kSource));
    EXPECT_EQ((co_await drain("r3", "r2")).result(), proto::DrainRecord::INCOMPLETE);
    co_await confirm_off(kSource, /*stays_off=*/true);
    EXPECT_TRUE((co_await finish(done)).safe_to_switch_off());
    EXPECT_TRUE((co_await drain("r3", "r2")).safe_to_switch_off());

    // A host that has registered a new boot is about to join its rack.
    co_await racks_->reboot(kSource);
    EXPECT_TRUE((co_await finish(done)).safe_to_switch_off());
    co_await go_away(kSource);
    co_await confirm_off(kSource);
    EXPECT_FALSE((co_await finish(done)).safe_to_switch_off());
  });
}

TEST_F(DomainsTest, AHostIsNamedUntilItHasDescribedAllThatItRuns) {
  test([&]() -> Task<> {
    for (const uint64_t number : {1, 2}) {
      racks_->start_domain(kThird, number == 1 ? "web" : "db", number, kGuest);
      racks_->libvirt(kThird).domains[SimulatedRacks::uuid(number)].set_state(
          proto::Inventory::Domain::ARRIVING);
      co_await look_at(kThird);
      // web is being migrated there, and is still listed at its source.
      EXPECT_EQ(cluster().inventory.silent_hosts().contains(kThird), number == 2);
    }
    racks_->start_domain(kThird, "db", 2, kGuest);
    co_await look_at(kThird);
    EXPECT_EQ(vm("db").host(), kThird);
    EXPECT_THAT(cluster().inventory.silent_hosts(), IsEmpty());
  });
}

TEST_F(DomainsTest, TheLastListOfAFailedLibvirtDoesNotSayWhatRuns) {
  test([&]() -> Task<> {
    racks_->complete_answer = [](const proto::AskLibvirt&, proto::LibvirtAnswer& answer) {
      answer.set_error("libvirtd does not answer");
    };
    co_await look_at(kSource);
    EXPECT_EQ(vm().state(), "unknown");
    EXPECT_TRUE((co_await cluster_api().status()).guests().contains("unknown"));
    racks_->complete_answer = nullptr;
    co_await look_at(kSource);
    EXPECT_EQ(vm().state(), "running");
  });
}

TEST_F(DomainsTest, ALeaderCanNeitherEmptyANeighboursListNorRepeatAnOldOne) {
  test([&]() -> Task<> {
    proto::LibvirtAnswer old;
    racks_->relay_answer = [&](proto::LibvirtAnswer& answer) {
      if (answer.host() == kSource) old = answer;
      answer.mutable_inventory()->clear_domains();
    };
    co_await try_await(look_at(kSource));
    EXPECT_EQ(vm().host(), kSource);

    racks_->relay_answer = nullptr;
    racks_->start_domain(kSource, "db", 2, kGuest);
    co_await look_at(kSource);
    racks_->relay_answer = [old](proto::LibvirtAnswer& answer) { answer = old; };
    co_await try_await(look_at(kSource));
    EXPECT_EQ(vm("db").host(), kSource);
  });
}

TEST_F(DomainsTest, ANamesakeWithAChosenUuidHidesNoDomainFromItsDrain) {
  test([&]() -> Task<> {
    const std::string unique =
        ledger::unique_name(racks_->start_domain(kThird, "db", 0xb6d756430f70, kGuest).libvirt());
    co_await look_at(kThird);
    EXPECT_EQ(
        ledger::unique_name(racks_->start_domain(kSource, "db", 0x97690bcedb36, kGuest).libvirt()),
        unique);
    co_await look_at(kSource);
    const api::Drain done = co_await drain("r3", "r2");
    EXPECT_EQ(done.moves().committed(), 2);
  });
}

TEST_F(DomainsTest, NamesakesHaveUniqueNamesAndAllMove) {
  test([&]() -> Task<> {
    const std::string other =
        ledger::unique_name(racks_->start_domain(kThird, "web", 2, kGuest).libvirt());
    const std::string like_emulated =
        ledger::unique_name(racks_->start_domain(kSource, "r1-h01-g01", 3, kGuest).libvirt());
    co_await eventually(
        [&] { return vm(other).host() == kThird && vm(like_emulated).host() == kSource; });
    EXPECT_EQ(vm().name(), "");
    EXPECT_EQ(vm("r1-h01-g01").kind(), "emulated");
    EXPECT_EQ((co_await drain("r3", "r2")).moves().committed(), 2);
    racks_->libvirt(kThird).domains.clear();
    co_await eventually([&] { return vm().host() == kDestination; });
  });
}

TEST_F(DomainsTest, NoOtherHostCanRenameOrHideADomainThatIsLeaving) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    for (const uint64_t number : {1, 2}) racks_->start_domain(kThird, "web", number, kGuest);
    co_await look_at(kThird);
    EXPECT_EQ(vm().host(), kSource);
    racks_->hold_orders = false;
    const api::Drain done = co_await finish(started);
    EXPECT_TRUE(done.safe_to_switch_off());
    EXPECT_EQ(done.moves().guests(), 1);
    racks_->libvirt(kThird).domains.erase(SimulatedRacks::uuid(2));
    co_await eventually([&] { return !vm().last_error().empty(); });
    EXPECT_THAT(vm().last_error(), HasSubstr("runs on both r1-h02 and r2-h02"));
    EXPECT_THAT((co_await cluster_api().status()).doubled_guests(), ElementsAre("web"));
    const api::Status status = co_await cluster_api().status();
    for (const auto& [host, guests] : {std::pair(kDestination, 1), std::pair(kThird, 5)}) {
      const auto found = std::ranges::find(status.hosts(), host, &api::HostStatus::name);
      EXPECT_EQ(found->guests(), guests);
      EXPECT_EQ(found->used_bytes(), guests * kGuest);
    }
    co_await eventually([&] { return events("doubled") == 1; });
  });
}

TEST_F(DomainsTest, OnlyAHostThatKnowsAUuidFindsItInAQuestion) {
  test([&]() -> Task<> {
    std::vector<std::string> needs;
    racks_->complete_answer = [&](const proto::AskLibvirt& asked, proto::LibvirtAnswer&) {
      if (!asked.needs().empty()) needs.assign(asked.needs().begin(), asked.needs().end());
    };
    co_await drain_api().plan_drain(request("r3"));
    EXPECT_THAT(needs, ElementsAre(testing::Not(HasSubstr(SimulatedRacks::uuid(1)))));
    std::vector<std::string> of_stranger = needs;
    ledger::reveal_uuids(of_stranger, {SimulatedRacks::uuid(2)});
    EXPECT_THAT(of_stranger, ElementsAre("name unknown web"));
    ledger::reveal_uuids(needs, {SimulatedRacks::uuid(1)});
    EXPECT_THAT(needs, ElementsAre("name " + SimulatedRacks::uuid(1) + " web"));
  });
}

// journal/inventory.md has the times that this prints.
TEST_F(DomainsTest, AFleetIsFetchedOnceAndAfterwardsOnlyWhereItChanges) {
  constexpr int kRacks = 40, kHosts = 32, kDomains = 20;
  test([&]() -> Task<> {
    std::vector<std::string> hosts;
    for (int rack = 0; rack < kRacks; ++rack) {
      co_await racks_->add_rack(fmt::format("s{}", rack), kHosts, 2 * kDomains * kGuest,
                                /*with_libvirt=*/true);
      for (int i = 1; i <= kHosts; ++i) hosts.push_back(fmt::format("s{}-h{:02}", rack, i));
    }
    uint64_t number = 1;
    for (const std::string& host : hosts) {
      for (int i = 0; i < kDomains; ++i) {
        auto& domain = racks_->start_domain(host, fmt::format("{}-{}", host, i), ++number, kGuest);
        domain.mutable_libvirt()->add_needs("cpu " + std::string(kKiB, 'x'));
      }
    }
    const auto has_all = [&] {
      return coordinator().leading() &&
             cluster().records.states().at(proto::GuestRecord::RUNNING) == 12 + number;
    };
    const auto lists = [&] {
      size_t sum = 0;
      for (const std::string& host : hosts) sum += std::exchange(racks_->libvirt(host).lists, 0);
      return sum;
    };
    co_await eventually(has_all);
    co_await depose();
    const Time elected = now();
    co_await eventually(has_all);
    const Time loaded = now();
    EXPECT_EQ(guest_api().list_vms().vms_size(), 12 + number);
    spdlog::warn("loaded in {}, listed in {}", format_duration(loaded - elected),
                 format_duration(now() - loaded));
    lists();
    racks_->start_domain(hosts[7], "one-more", ++number, kGuest);
    co_await eventually(has_all);
    EXPECT_EQ(lists(), 1);
    for (const std::string& host : hosts) racks_->libvirt(host).domains.clear();
  });
}

TEST_F(DomainsTest, AListThatIsMalformedOrTooLongIsAnObstacle) {
  test([&]() -> Task<> {
    racks_->start_domain(kSource, "huge", 2, uint64_t{1} << 63);
    EXPECT_THAT((co_await drain_api().plan_drain(request("r3"))).obstacles(),
                ElementsAre(HasSubstr("the domain huge")));
    for (int i = 0; i < Listing::kMaxDomains; ++i)
      racks_->start_domain(kSource, fmt::format("d{}", i), 3 + i, kGuest);
    EXPECT_THAT((co_await drain_api().plan_drain(request("r3"))).obstacles(),
                ElementsAre(HasSubstr("over 4096 domains")));
    EXPECT_EQ(cluster().records.load(kSource).guests, 1);
    EXPECT_EQ(vm().state(), "unknown");
  });
}

TEST_F(DomainsTest, ADryRunDoesNotBlameADomainThatLeavesWhileHostsAnswer) {
  test([&]() -> Task<> {
    racks_->start_domain(kSource, "other", 2, kGuest);
    racks_->hold_needs = true;
    TaskGroup leaving;
    racks_->complete_answer = [&](const proto::AskLibvirt& asked, proto::LibvirtAnswer&) {
      if (!asked.list_unmovable()) return;
      leaving.start([&]() -> Task<> {
        racks_->libvirt(kSource).domains.erase(SimulatedRacks::uuid(2));
        co_await look_at(kSource);
        racks_->hold_needs = false;
      });
    };
    const api::Plan plan = co_await drain_api().plan_drain(request("r3"));
    co_await leaving.join();
    EXPECT_THAT(plan.obstacles(), IsEmpty());
    EXPECT_EQ(plan.moves_size(), 1);
  });
}

TEST_F(DomainsTest, AWithdrawnOrderOpensNoMove) {
  test([&]() -> Task<> {
    racks_->hold_orders = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return !racks_->held_orders.empty(); });
    const std::string move = ledger::move_name(racks_->held_orders[0].id());
    co_await cordon(kDestination);
    co_await eventually([&] { return control_->ledger.moves.find(move) != nullptr; });
    racks_->hold_orders = false;
    co_await cordon(kDestination, false);
    co_await finish(started);
    EXPECT_THAT(cluster().records.moves_of(started.id()), ElementsAre(testing::Ne(move)));
  });
}

}  // namespace
}  // namespace gangway::control

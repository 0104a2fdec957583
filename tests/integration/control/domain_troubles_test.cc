// Domains whose moves a lost host or a lost store has left open.
#include "control/coordinator/record_gc.h"
#include "domains_fixture.h"
#include "ledger/rules/handover.h"

namespace gangway::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(DomainsTest, ConfirmOffReturnsTheDomainOfALostWinner) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    co_await go_away(kDestination);
    const auto has_command = HasSubstr("gangway host confirm-off " + kDestination);
    EXPECT_THAT(vm().last_error(), has_command);
    EXPECT_THAT(coordinator().reconciler()->progress(started.id()).stranded(),
                ElementsAre(testing::Property(&api::Straggler::reason, has_command)));
    co_await eventually([&] { return events("stranded") == 1; });
    co_await confirm_off(kDestination);
    EXPECT_THAT((co_await finish(started)).inactive_domains(), ElementsAre("web on " + kSource));
    EXPECT_EQ(events("returned"), 1);

    // The verdict outlasts its drain, for as long as the loser is off.
    etcd::Transaction retirement;
    auto& ledger = control_->ledger;
    ledger.drains.erase(retirement, started.id(), ledger.drains.revision(started.id()));
    ledger.retired.put(retirement, started.id(), 0, {});
    EXPECT_TRUE(co_await cluster().term.write(retirement));
    co_await gc_records(cluster());
    co_await racks_->reboot(kDestination);
    co_await eventually([&] { return cluster().records.unsettled_hosts().empty(); });
    EXPECT_THAT(racks_->libvirt(kDestination).domains, IsEmpty());
    co_await gc_records(cluster());
    co_await eventually([&] { return cluster().records.moves_of(started.id()).empty(); });
  });
}

TEST_F(DomainsTest, TheEmptyCopyOfALostSourcesMoveIsNotSaidToRun) {
  test([&]() -> Task<> {
    racks_->hold_moves = racks_->hold_settling = true;
    co_await start(request("r3", "r2"));
    co_await eventually([&] { return racks_->moving() == 1; });
    racks_->start_domain(kDestination, "web", 1, kGuest);
    auto& copy = racks_->libvirt(kDestination).domains.begin()->second;
    copy.set_state(proto::Inventory::Domain::ARRIVING);
    co_await go_away(kSource);
    co_await confirm_off(kSource);
    co_await await_advice("it went down with " + kSource);
    co_await look_at(kDestination);
    EXPECT_THAT(vm().last_error(), testing::EndsWith("settle web --on " + kDestination + "`"));
    EXPECT_FALSE(cluster().inventory.silent_hosts().contains(kDestination));
  });
}

TEST_F(DomainsTest, ADomainThatOthersHaveTakenOnIsNotReturned) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await look_at(kThird);
    racks_->set_away(kDestination, true);
    co_await confirm_off(kDestination);
    co_await await_advice("vm settle web --on " + kThird);
    EXPECT_EQ(racks_->libvirt(kSource).domains.size(), 1);
    co_await settle_on(kThird);
    EXPECT_THAT((co_await finish(started)).stranded(), IsEmpty());
    EXPECT_THAT(racks_->libvirt(kSource).domains, IsEmpty());
    EXPECT_EQ(vm().host(), kThird);
  });
}

TEST_F(DomainsTest, ADomainIsNotReturnedWhileAHostThatIsOffMayHaveIt) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    co_await go_away(kThird);
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await confirm_off(kThird);
    racks_->set_away(kDestination, true);
    co_await confirm_off(kDestination);
    EXPECT_THAT(vm().last_error(), HasSubstr("(" + kThird + "), run `gangway vm settle web"));
    co_await racks_->reboot(kThird);
    co_await eventually([&] { return cluster().racks.live(kThird); });
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await await_advice("vm settle web --on " + kThird);
    EXPECT_EQ(racks_->libvirt(kSource).domains.size(), 1);
    co_await settle_on(kThird);
    co_await finish(started);
    EXPECT_EQ(events("returned"), 0);
    EXPECT_THAT(racks_->libvirt(kSource).domains, IsEmpty());
  });
}

// Each host that is asked for its list has just lost the domain to another.
TEST_F(DomainsTest, ADomainThatIsInNoListWhileOthersMigrateItIsNotReturned) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    SimulatedRacks::Libvirt& third = racks_->libvirt(kThird);
    third.has_just_lost = SimulatedRacks::uuid(1);
    racks_->set_away(kDestination, true);
    const size_t lists = third.lists;
    co_await confirm_off(kDestination);
    co_await eventually([&] { return third.lists >= lists + 2 || events("returned") > 0; });
    racks_->start_domain(kThird, "web", 1, kGuest);
    third.has_just_lost.clear();
    co_await await_advice("vm settle web --on " + kThird);
    EXPECT_EQ(racks_->libvirt(kSource).domains.size(), 1);
    co_await settle_on(kThird);
    co_await finish(started);
    EXPECT_EQ(events("returned"), 0);
    EXPECT_THAT(racks_->libvirt(kSource).domains, IsEmpty());
  });
}

TEST_F(DomainsTest, AListFromBeforeTheHandoverShowsNobodyWhoHasTakenTheDomainOn) {
  test([&]() -> Task<> {
    racks_->hold_moves = racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return racks_->moving() == 1; });
    racks_->start_domain(kThird, "web", 1, kGuest);
    co_await look_at(kThird);
    co_await go_away(kThird);
    racks_->hold_moves = false;
    co_await eventually([&] { return vm().host() == kDestination; });
    racks_->set_away(kDestination, true);
    co_await confirm_off(kDestination);
    // But others may have migrated it to that host since, so only an administrator returns it.
    const std::string advice = "gangway vm settle web --on " + kSource;
    co_await eventually([&] { return vm().last_error().find(advice) != std::string::npos; });
    EXPECT_THAT(vm().last_error(), HasSubstr(kThird));
    EXPECT_EQ(events("returned"), 0);
    EXPECT_EQ(co_await failure_of(settle_on(kSource)), Error::kConflict);
    EXPECT_EQ(vm().uncommitted_source(), kSource) << "a refusal has changed nothing";
    co_await settle_on(kSource, /*ignore_silent_hosts=*/true);
    EXPECT_THAT((co_await finish(started)).inactive_domains(), ElementsAre("web on " + kSource));
  });
}

TEST_F(DomainsTest, TheLoserOfAnEarlierMoveHasNotTakenTheDomainOn) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    proto::MoveRecord earlier;
    *earlier.mutable_domain()->mutable_definition() =
        racks_->start_domain(kThird, "web", 1, kGuest);
    co_await look_at(kThird);
    co_await go_away(kThird);
    earlier.set_id(77);
    earlier.set_guest("web");
    earlier.set_source(kSource);
    earlier.set_destination(kThird);
    earlier.mutable_domain()->set_keeper(kSource);
    co_await store_.put(control_->ledger.moves.key(ledger::move_name(77)),
                        earlier.SerializeAsString());
    racks_->set_away(kDestination, true);
    co_await confirm_off(kDestination);
    co_await eventually([&] { return vm().last_error().find("vm settle") != std::string::npos; });
    co_await settle_on(kSource, /*ignore_silent_hosts=*/true);
    EXPECT_THAT((co_await finish(started)).inactive_domains(), ElementsAre("web on " + kSource));
  });
}

TEST_F(DomainsTest, AKeeperThatIsOnlySilentKeepsItsDomain) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return racks_->moving() == 1; });
    co_await go_away(kSource);
    EXPECT_EQ(co_await failure_of(settle_on(kDestination)), Error::kConflict) << "its move waits";
    // A real destination does this once it has waited in vain.
    co_await racks_->ledger_of(kDestination)
        .change(ledger::abort_request("web", MoveId{guest("web").move().id()}, "lost the source"));
    co_await eventually([&] { return events("stranded") == 1; });
    EXPECT_THAT(vm().last_error(), HasSubstr("gangway host confirm-off " + kSource));
    EXPECT_EQ(co_await failure_of(settle_on(kDestination)), Error::kConflict);
    EXPECT_EQ(events("settle"), 0);
    co_await confirm_off(kSource);
    EXPECT_EQ(vm().state(), "stopped");
    EXPECT_THAT((co_await cluster_api().status()).unsettled_guests(), ElementsAre("web"));
    const api::Drain done = co_await finish(started);
    EXPECT_EQ(done.result(), proto::DrainRecord::INCOMPLETE);
    EXPECT_THAT(done.not_safe_because(), HasSubstr("gangway vm settle web --on " + kDestination));
    api::ForgetHost forget;
    forget.set_host(kSource);
    EXPECT_EQ(co_await failure_of(cluster_api().forget_host(forget, "ada")), Error::kConflict);
  });
}

TEST_F(DomainsTest, AnAdministratorSettlesAMoveThatTheStoreDoesNotKnow) {
  test([&]() -> Task<> {
    co_await fence_both_ends();
    EXPECT_THAT(vm().last_error(), HasSubstr("gangway vm settle web --on HOST"));
    EXPECT_THAT((co_await drain_api().plan_drain(request("r3"))).obstacles(),
                ElementsAre(HasSubstr("vm settle")));
    EXPECT_EQ(co_await failure_of(settle_on(kThird)), Error::kNotFound) << "nothing is saved";
    racks_->start_domain(kSource, "web", 1, kGuest);  // a paused copy
    for (const std::string& host : {kSource, kDestination})
      EXPECT_EQ(co_await failure_of(settle_on(host)), Error::kConflict) << "it may be the only one";
    co_await fence_both_ends();  // as after `virsh destroy`
    for (int repeat = 0; repeat < 2; ++repeat)
      EXPECT_FALSE((co_await settle_on(kDestination)).active());
    EXPECT_THAT(racks_->libvirt(kDestination).fences, IsEmpty());
    EXPECT_EQ(racks_->libvirt(kDestination).domains.size(), 1);
    co_await eventually([&] { return racks_->libvirt(kSource).domains.empty(); });
    EXPECT_EQ(events("settle"), 1);
  });
}

TEST_F(DomainsTest, APausedCopyIsResumedOnRequestUnlessItsDestinationHasKeptTheDomain) {
  test([&]() -> Task<> {
    const auto resume_on = [&](const std::string& host) {
      api::SettleVm request;
      request.set_name("web");
      request.set_host(host);
      return DomainApi(coordinator()).resume(request, "ada");
    };
    co_await racks_->listen_for_settle(kSource);
    co_await coordinator().catch_up();
    co_await fence_both_ends();
    EXPECT_EQ(co_await failure_of(resume_on(kSource)), Error::kConflict) << "it is shut off";
    racks_->start_domain(kSource, "web", 1, kGuest);
    EXPECT_EQ(co_await failure_of(resume_on(kDestination)), Error::kConflict);
    racks_->libvirt(kDestination).fences.clear();
    EXPECT_EQ(co_await failure_of(resume_on(kSource)), Error::kConflict);
    EXPECT_THAT(control_->ledger.moves.all(), IsEmpty());
    racks_->libvirt(kDestination).domains.clear();
    for (int repeat = 0; repeat < 2; ++repeat) EXPECT_TRUE((co_await resume_on(kSource)).active());
    EXPECT_FALSE(control_->ledger.moves.all().begin()->second.record.domain().is_shut_off());
  });
}

TEST_F(DomainsTest, ARequestWhoseSurveyIsOvertakenDoesNotSettleTheDomainAgain) {
  test([&]() -> Task<> {
    for (const std::string& host : {kSource, kDestination})
      co_await racks_->listen_for_settle(host);
    co_await coordinator().catch_up();
    co_await fence_both_ends();
    Names delayed;
    int waiting = 0;
    bool is_settled = false;
    racks_->delay_answer = [&](std::string host) -> Task<> {
      if (delayed.size() == 3) co_return;
      delayed.insert(host);
      ++waiting;
      co_await eventually([&] { return is_settled; });
      --waiting;
    };
    co_await for_each_index(2, 2, [&](size_t i) -> Task<> {
      if (i == 0) {
        const auto failure = co_await failure_of(settle_on(kDestination));
        // The record of the settled move goes with the next collection.
        const bool is_kept = cluster().ledger.last_move_of(SimulatedRacks::uuid(1)) != nullptr;
        EXPECT_EQ(failure, is_kept ? Error::kConflict : Error::kNotFound);
        co_return;
      }
      co_await eventually([&] { return delayed.size() == 3; });
      co_await settle_on(kSource);
      co_await eventually([&] { return cluster().records.unsettled_hosts().empty(); });
      is_settled = true;
    });
    co_await eventually([&] { return waiting == 0; });
    racks_->delay_answer = nullptr;
    EXPECT_EQ(racks_->libvirt(kSource).domains.size(), 1);
    EXPECT_EQ(events("settle"), 1);
  });
}

TEST_F(DomainsTest, ADomainIsNotSettledAwayFromAHostThatRunsItOrCouldStartIt) {
  test([&]() -> Task<> {
    co_await fence_both_ends();
    racks_->start_domain(kDestination, "web", 1, kGuest);
    racks_->libvirt(kDestination).fences[0].set_runs(true);
    EXPECT_EQ(co_await failure_of(settle_on(kSource)), Error::kConflict);
    co_await fence_both_ends();
    racks_->libvirt(kDestination).fences.clear();
    EXPECT_EQ(co_await failure_of(settle_on(kSource)), Error::kConflict);
    EXPECT_THAT(control_->ledger.moves.all(), IsEmpty());
  });
}

TEST_F(DomainsTest, AnOldDefinitionOnAThirdHostTakesNothingFromASource) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return vm().host() == kDestination; });
    racks_->start_domain(kThird, "web", 1, kGuest);
    racks_->libvirt(kThird).domains.begin()->second.set_state(proto::Inventory::Domain::SHUT_OFF);
    co_await look_at(kThird);
    racks_->set_away(kDestination, true);
    co_await confirm_off(kDestination);
    co_await await_advice("(" + kThird + "), run `gangway vm settle web --on " + kSource + "`");
    co_await settle_on(kSource);
    EXPECT_THAT((co_await finish(started)).inactive_domains(), ElementsAre("web on " + kSource));
  });
}

TEST_F(DomainsTest, OnlyLibvirtStartsOrStopsADomain) {
  test([&]() -> Task<> {
    api::VmNames names;
    names.add_names("web");
    EXPECT_EQ(co_await failure_of(guest_api().delete_vms(names, "ada")), Error::kConflict);
    EXPECT_EQ(co_await failure_of(guest_api().reboot_vms(names, "ada")), Error::kConflict);
    EXPECT_THAT([&] { guest_api().locate_image("web"); },
                testing::ThrowsMessage<Error>(HasSubstr("virsh dump")));
  });
}

TEST_F(DomainsTest, AHostIsNotSafeWhileALaterDrainMayMoveItsDefinitions) {
  test([&]() -> Task<> {
    const api::Drain first = co_await drain(kSource, "r2");
    EXPECT_TRUE(first.safe_to_switch_off());
    proto::DrainRecord later;
    later.mutable_gang()->set_id("d-later");
    later.set_state(proto::DrainRecord::PAUSED);
    later.set_cap_bits_per_second(kDefaultCap);
    later.set_moves_definitions(true);
    for (const char* rack : {"r1", "r3"}) later.add_places(rack);  // r1's guests keep it open
    co_await store_.put(control_->ledger.drains.key("d-later"), later.SerializeAsString());
    EXPECT_THAT((co_await finish(first)).not_safe_because(), testing::HasSubstr("d-later"));
  });
}

TEST_F(DomainsTest, AnOldDrainDoesNotShowThatASilentHostIsEmpty) {
  test([&]() -> Task<> {
    EXPECT_TRUE((co_await drain(kSource, "r2")).safe_to_switch_off());
    co_await racks_->listen_for_settle(kSource);  // with a shared address it would count as renamed
    co_await eventually(
        [&] { return !cluster().ledger.hosts.find(kSource)->address().ends_with(":1"); });
    racks_->set_away(kSource, true);
    api::ForgetHost forget;
    forget.set_host(kSource);
    EXPECT_EQ(co_await failure_of(cluster_api().forget_host(forget, "ada")), Error::kConflict);
    forget.set_has_left(true);
    co_await cluster_api().forget_host(forget, "ada");
    EXPECT_EQ(cluster().ledger.hosts.find(kSource), nullptr);
  });
}

}  // namespace
}  // namespace gangway::control

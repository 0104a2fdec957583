#include "control/plan/planner.h"
#include "control/requests/staging_api.h"
#include "domains_fixture.h"
#include "proto/definitions.pb.h"

namespace gangway::control {
namespace {

using DomainDrainsTest = DomainsTest;

TEST_F(DomainDrainsTest, ADomainIsStoppedInVainThreeTimesAtMost) {
  test([&]() -> Task<> {
    std::vector<uint32_t> told;
    racks_->objection = [&](const proto::MoveOrder& order) {
      told.push_back(order.stops_in_vain());
      return proto::MoveRecord::PAUSE;
    };
    const api::Drain done = co_await drain("r3", "r2");
    EXPECT_THAT(told, testing::ElementsAre(0, 1, 2));
    EXPECT_EQ(done.refusals_size(), 1);
    for (const auto& refusal : done.refusals())
      EXPECT_THAT(refusal.reason(), testing::HasSubstr("stopped in vain 3 times"));
  });
}

TEST_F(DomainDrainsTest, ADomainsLastStopOutwaitsAPassingCause) {
  test([&]() -> Task<> {
    Time is_slow_until;
    racks_->objection = [&](const proto::MoveOrder& order) {
      if (order.stops_in_vain() < 2) is_slow_until = now() + 2s;
      const bool is_late = order.stops_in_vain() < 2 || now() < is_slow_until;
      return is_late ? std::optional(proto::MoveRecord::PAUSE) : std::nullopt;
    };
    const api::Drain done = co_await drain("r3", "r2");
    EXPECT_EQ(done.refusals_size(), 0);
    EXPECT_EQ(done.moves().committed(), 1);
  });
}

TEST_F(DomainDrainsTest, AnAbortThatLosesNoHostExcusesNoStop) {
  test([&]() -> Task<> {
    std::vector<uint32_t> told;
    racks_->objection = [&](const proto::MoveOrder& order) {
      told.push_back(order.stops_in_vain());
      return told.size() == 2 ? proto::MoveRecord::FAULT : proto::MoveRecord::PAUSE;
    };
    const Time began = now();
    co_await drain("r3", "r2");
    for (const char* rack : {"r2", "r3"}) {
      if (cluster().racks.last_failure_at(rack) > began) co_return;  // as a starved one may
    }
    EXPECT_THAT(told, testing::ElementsAre(0, 1, 1, 2));
  });
}

TEST_F(DomainDrainsTest, ADryRunPlansNoTwoDomainsOfOneNameOntoOneHost) {
  test([&]() -> Task<> {
    uint64_t number = 1;
    for (const auto* host : {"r3-h01", "r3-h03"}) {
      co_await racks_->add_libvirt(host);
      co_await racks_->listen_for_settle(host);
      const proto::GuestDefinition twin = racks_->start_domain(host, "web", ++number, kGuest);
      racks_->libvirt(host).domains.begin()->second.set_state(proto::Inventory::Domain::SHUT_OFF);
      racks_->router_of(host).on<proto::DescribeShutOff>(
          net::Allow::kControl,
          [twin](auto&, net::Call&) -> Task<proto::GuestDefinition> { co_return twin; });
    }
    co_await racks_->add_libvirt("r2-h03");
    co_await coordinator().catch_up();
    for (const auto* host : {"r3-h01", "r3-h03", "r2-h03"}) co_await look_at(host);

    api::DrainRequest asked = request("r3", "r2");
    asked.set_move_definitions(true);
    const api::Plan plan = co_await drain_api().plan_drain(asked);
    std::vector<std::string> outcomes;
    for (const auto& move : plan.moves()) outcomes.push_back(move.destination());
    for (const auto& each : plan.definitions())
      outcomes.push_back(each.destination() + each.reason());
    EXPECT_THAT(outcomes,
                testing::UnorderedElementsAre("r2-h02", "r2-h03",
                                              testing::HasSubstr("another domain of that name")));
  });
}

TEST_F(DomainDrainsTest, APlanLeavesOutAGuestThatHasMovedWhileItWaited) {
  test([&]() -> Task<> {
    const api::Drain ended = co_await drain("r1-h01", "r2");
    PlanRequest asked{.drain = *cluster().ledger.drains.find(ended.id())};
    asked.drain.mutable_gang()->set_id("d-dry-run");
    asked.waiting.push_back({"r1-h01-g01"});
    const Survey survey(cluster());
    EXPECT_EQ((co_await place_guests(cluster(), survey, asked)).steps.size(), 0);
  });
}

TEST_F(DomainDrainsTest, TheOnlyDefinitionOfADomainThatRunsElsewhereIsNoSpare) {
  test([&]() -> Task<> {
    racks_->libvirt(kSource).domains.begin()->second.set_state(proto::Inventory::Domain::SHUT_OFF);
    racks_->start_domain(kThird, "web", 1, kGuest).mutable_libvirt()->set_is_transient(true);
    for (const auto* host : {&kSource, &kThird}) co_await look_at(*host);
    co_await eventually([&] { return vm().host() == kThird; });
    api::DrainRequest asked = request("r3", "r2");
    asked.set_move_definitions(true);
    const api::Drain done = co_await finish(co_await start(asked));
    EXPECT_THAT(done.definitions(),
                testing::ElementsAre(testing::Property(&api::Straggler::reason,
                                                       testing::HasSubstr("no definition"))));
  });
}

TEST_F(DomainDrainsTest, ADomainTakesARacksOnlyUncordonedHostButAnEmulatedGuestDoesNot) {
  test([&]() -> Task<> {
    for (const auto* host : {"r2-h01", "r2-h03"}) co_await cordon(host);
    api::DrainRequest both = request("r3", "r2");
    both.add_places("r1-h01");
    const api::Drain done = co_await finish(co_await start(both));
    EXPECT_EQ(done.moves().committed(), 1);
    EXPECT_EQ(racks_->libvirt(kDestination).domains.size(), 1);
    EXPECT_EQ(done.refusals_size(), 4);
    for (const auto& refusal : done.refusals())
      EXPECT_THAT(refusal.reason(), testing::HasSubstr("2 uncordoned hosts to keep replicas"));
  });
}

TEST_F(DomainDrainsTest, OneLostHostPutsTheCountOfResendsInDoubtIfItHadNoMirror) {
  test([&]() -> Task<> {
    for (const auto* host : {"r2-h01", "r2-h03"}) co_await cordon(host);
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return racks_->moving() == 1; });
    const Time before = now();
    racks_->restart_daemon(kDestination);
    co_await eventually([&] { return cluster().racks.health(kDestination).left > before; });
    co_await cordon("r2-h01", false);
    racks_->hold_moves = false;
    EXPECT_THAT((co_await finish(started)).uncounted_racks(), testing::ElementsAre("r2"));
  });
}

TEST_F(DomainDrainsTest, ADomainPrefersARackThatCanMirrorItsRecords) {
  test([&]() -> Task<> {
    co_await racks_->add_libvirt("r3-h01");
    co_await cordon("r3-h03");
    co_await look_at("r3-h01");
    const auto goes_to = [](auto host) {
      return testing::ElementsAre(testing::Property(&api::PlannedMove::destination, host));
    };
    api::Plan plan = co_await drain_api().plan_drain(request(kSource));
    EXPECT_THAT(plan.moves(), goes_to(testing::AnyOf(kDestination, kThird)));
    for (const auto* rack : {"r1", "r2"}) co_await cordon(rack);
    plan = co_await drain_api().plan_drain(request(kSource));
    EXPECT_THAT(plan.moves(), goes_to("r3-h01"));
  });
}

TEST_F(DomainDrainsTest, ADomainFollowsItsStagedPagesIntoARackWithOneUncordonedHost) {
  test([&]() -> Task<> {
    api::StageRequest asked;
    asked.add_places("r3");
    asked.add_to("r2");
    const api::Drain staging = co_await StagingApi(coordinator()).start(asked, "ada");
    const auto staged = [&] { return coordinator().reconciler()->progress(staging.id()).staged(); };
    co_await eventually([&] { return staged().ready(); });
    for (const auto* host : {"r2-h01", "r2-h03"}) co_await cordon(host);
    EXPECT_EQ(staged().staged_guests(), 1);
    EXPECT_GT((co_await drain_api().plan_drain(request("r3"))).staged_bytes(), 0);
  });
}

TEST_F(DomainsTest, ARefusalSaysWhoHasCordonedTheDestinationAndWhy) {
  test([&]() -> Task<> {
    const auto refusal = [&](std::string to) -> Task<std::string> {
      co_return (co_await drain_api().plan_drain(request("r3", to))).moves().at(0).refused();
    };
    api::Cordon asked;
    asked.add_places(kDestination);
    asked.set_cordoned(true);
    asked.set_reason("bad {fan}");
    co_await cluster_api().cordon(asked, "bob");
    EXPECT_EQ(co_await refusal(kDestination),
              "no permitted host can take it: r2-h02 is cordoned by bob: bad {fan}");
    for (const auto* host : {"r2-h01", "r2-h03"}) co_await cordon(host);
    EXPECT_THAT(co_await refusal("r2"),
                testing::EndsWith(": each host of r2 is cordoned; r2-h01 is cordoned by ada"));
    co_await cordon("r2");
    EXPECT_THAT(co_await refusal("r2"), testing::EndsWith("it: r2 is cordoned by ada"));
    EXPECT_THAT(co_await refusal(kDestination),
                testing::EndsWith("r2-h02 is cordoned by ada (with r2), and by bob: bad {fan}"));
  });
}

TEST_F(DomainsTest, ADomainIsNotRefusedForWantOfReplicas) {
  test([&]() -> Task<> {
    co_await cordon("r1");
    co_await cordon("r2");
    api::DrainRequest anywhere = request("r3", "r2");
    anywhere.clear_to();
    const api::Plan plan = co_await drain_api().plan_drain(anywhere);
    EXPECT_THAT(plan.moves(), testing::ElementsAre(testing::Property(
                                  &api::PlannedMove::refused,
                                  "no permitted rack has an uncordoned host with libvirt")));
  });
}

}  // namespace
}  // namespace gangway::control

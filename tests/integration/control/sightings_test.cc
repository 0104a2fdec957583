// A move of chosen guests, a return and a roll are judged by where each guest is when they answer.
#include "control/coordinator/record_gc.h"
#include "control/places/drain_request.h"
#include "control/roll/roll_api.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;
using testing::ElementsAre;
using testing::IsEmpty;

MATCHER_P2(IsGone, guest, host, "") { return arg.guest() == guest && arg.source() == host; }
MATCHER_P(RunsOn, host, "") { return arg.reason() == "it runs on " + host; }

class SightingsTest : public DomainsTest {
 protected:
  static api::DrainRequest move_of(const std::vector<std::string>& guests, const std::string& to) {
    api::DrainRequest request;
    request.mutable_guests()->Assign(guests.begin(), guests.end());
    request.add_to(to);
    return request;
  }
  static api::DrainRequest return_to(const std::string& place) {
    api::DrainRequest request;
    request.add_return_to(place);
    return request;
  }
  Task<api::Drain> carry_out(api::DrainRequest request) {
    co_return co_await finish(co_await start(std::move(request)));
  }
  Task<> add_db() {
    racks_->start_domain(kSource, "db", 2, kGuest);
    co_await look_at(kSource);
  }
  void set_db(const std::string& host, proto::Inventory::Domain::State state) {
    racks_->libvirt(host).domains.at(SimulatedRacks::uuid(2)).set_state(state);
  }
  void remove_db(const std::string& host) {
    racks_->libvirt(host).domains.erase(SimulatedRacks::uuid(2));
  }
  // Its moves make no progress until `meanwhile` has been done.
  Task<api::Drain> carry_out_after(api::DrainRequest request, std::function<void()> meanwhile) {
    racks_->hold_moves = true;
    const api::Drain started = co_await start(std::move(request));
    meanwhile();
    racks_->hold_moves = false;
    co_return co_await finish(started);
  }
  Task<> collect() {
    for (size_t before = 0; before != cluster().ledger.drains.all().size();) {
      before = cluster().ledger.drains.all().size();
      co_await gc_records(cluster());
      co_await coordinator().catch_up();
    }
  }
  Task<> push_out_old_drains(int count) {
    for (int i = 0; i < count; ++i) {
      co_await drain("r3-h03");
      co_await carry_out(move_of({"r1-h01-g01"}, "r1"));
    }
    co_await collect();
  }
  Task<api::Drain> move_db_and_then_to_third_host() {
    co_await add_db();
    const api::Drain ended = co_await carry_out(move_of({"db"}, kDestination));
    remove_db(kDestination);
    racks_->start_domain(kThird, "db", 2, kGuest);
    for (const auto* host : {&kDestination, &kThird}) co_await look_at(*host);
    co_return ended;
  }
  bool moves_db_on_at_second_answer(const std::string& host) {
    if (host != kThird || ++answers_ != 2) return false;
    remove_db(kThird);
    racks_->start_domain(kSource, "db", 2, kGuest);
    return true;
  }

  int answers_ = 0;  // of kThird
};

TEST_F(SightingsTest, AMoveFailsIfAGuestLeavesItsPlaceMeanwhile) {
  test([&]() -> Task<> {
    racks_->start_domain(kDestination, "db", 2, kGuest);
    co_await look_at(kDestination);
    const api::Drain ended = co_await carry_out_after(move_of({"db", "web"}, "r2"), [&] {
      remove_db(kDestination);
      racks_->start_domain(kThird, "db", 2, kGuest);
    });
    EXPECT_EQ(ended.result(), DrainRecord::INCOMPLETE);
    EXPECT_THAT(ended.gone(), ElementsAre(IsGone("db", kThird)));
  });
}

TEST_F(SightingsTest, ALaterAnswerLooksAgainAndTheListKeepsWhatWasTrue) {
  test([&]() -> Task<> {
    co_await add_db();
    const api::Drain ended = co_await carry_out(move_of({"db"}, kDestination));
    EXPECT_THAT(ended.gone(), IsEmpty());
    set_db(kDestination, proto::Inventory::Domain::SHUT_OFF);
    api::WatchDrain watch;
    watch.set_id(ended.id());
    const api::Drain stopped = co_await drain_api().watch_drain(watch);
    EXPECT_EQ(stopped.result(), DrainRecord::DRAINED);
    EXPECT_THAT(stopped.gone(), ElementsAre(IsGone("db", "")));
    for (const auto& gone : stopped.gone()) EXPECT_EQ(gone.destination(), kDestination);
    EXPECT_THAT((co_await drain_api().confirmed_list()).drains(0).gone(), IsEmpty());

    set_db(kDestination, proto::Inventory::Domain::ACTIVE);
    EXPECT_THAT((co_await finish(ended)).gone(), IsEmpty());
    co_await go_away(kDestination);
    co_await depose();
    EXPECT_THAT((co_await finish(ended)).gone(), ElementsAre(IsGone("db", kDestination)));
  });
}

TEST_F(SightingsTest, ALookFindsAGuestThatLeavesBeforeItsHostsSecondAnswer) {
  test([&]() -> Task<> {
    const api::Drain ended = co_await move_db_and_then_to_third_host();
    racks_->complete_answer = [this](const proto::AskLibvirt&, proto::LibvirtAnswer& answer) {
      moves_db_on_at_second_answer(answer.host());
    };
    EXPECT_THAT((co_await finish(ended)).gone(), ElementsAre(RunsOn(kSource)));
  });
}

TEST_F(SightingsTest, ALookAsksTheHostAtWhichAGuestHasJustArrived) {
  test([&]() -> Task<> {
    const api::Drain ended = co_await move_db_and_then_to_third_host();
    racks_->delay_answer = [this](std::string host) -> Task<> {
      if (!moves_db_on_at_second_answer(host)) co_return;
      for (const auto* end : {&kThird, &kSource}) co_await look_at(*end);
    };
    EXPECT_THAT((co_await finish(ended)).gone(), ElementsAre(RunsOn(kSource)));
  });
}

TEST_F(SightingsTest, AReturnFailsIfAStoppedGuestStartsMeanwhileAndItsRepeatBringsIt) {
  test([&]() -> Task<> {
    co_await add_db();
    co_await drain(kSource, "r2");
    set_db(kDestination, proto::Inventory::Domain::SHUT_OFF);
    co_await look_at(kDestination);
    const api::Drain ended = co_await carry_out_after(
        return_to(kSource), [&] { set_db(kDestination, proto::Inventory::Domain::ACTIVE); });
    EXPECT_EQ(ended.result(), DrainRecord::INCOMPLETE);
    EXPECT_THAT(ended.gone(), ElementsAre(IsGone("db", kDestination)));

    co_await push_out_old_drains(21);
    EXPECT_EQ((co_await carry_out(return_to(kSource))).result(), DrainRecord::DRAINED);
    EXPECT_EQ(vm("db").host(), kSource);
  });
}

TEST_F(SightingsTest, AReturnNeedsNoGuestThatHasStopped) {
  test([&]() -> Task<> {
    co_await add_db();
    co_await drain(kSource, "r2");
    remove_db(kDestination);
    co_await look_at(kDestination);
    const api::Drain ended = co_await carry_out(return_to(kSource));
    EXPECT_EQ(ended.result(), DrainRecord::DRAINED);
    EXPECT_THAT(ended.gone(), ElementsAre(IsGone("db", "")));
    racks_->start_domain(kThird, "db", 2, kGuest);
    EXPECT_THAT((co_await finish(ended)).gone(), ElementsAre(IsGone("db", kThird)));
  });
}

TEST_F(SightingsTest, AReturnFindsAllDrainsOfACordonOrNone) {
  test([&]() -> Task<> {
    const api::Drain first = co_await drain(kSource, "r2");
    co_await push_out_old_drains(10);
    co_await drain(kSource, "r2");
    co_await cordon(kSource, false);
    co_await push_out_old_drains(10);
    EXPECT_THAT((co_await drain_api().plan_drain(return_to(kSource))).moves(), testing::SizeIs(1));
    co_await push_out_old_drains(10);
    co_await eventually([&] { return cluster().ledger.drains.find(first.id()) == nullptr; });
    co_await collect();
    EXPECT_EQ(co_await failure_of(start(return_to(kSource))), Error::kNotFound);
  });
}

TEST_F(SightingsTest, AHostsLaterDrainDoesNotStandForThatOfItsRack) {
  test([&]() -> Task<> {
    const api::Drain first = co_await drain("r3", "r2");
    co_await cordon("r3", false);
    co_await push_out_old_drains(20);
    co_await eventually([&] { return cluster().ledger.drains.find(first.id()) == nullptr; });
    EXPECT_EQ(co_await failure_of(start(return_to("r3"))), Error::kNotFound);
  });
}

TEST_F(SightingsTest, AReturnIncludesAGuestWhoseMoveIsUncommitted) {
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain away = co_await start(request("r1-h01", "r2"));
    co_await eventually([&] { return cluster().records.uncommitted().size() == 4; });
    const proto::DrainRecord back =
        draft_drain(cluster().records, cluster().settings, return_to("r1-h01"));
    EXPECT_EQ(back.routes_size(), 4);
    racks_->hold_syncs = false;
    co_await finish(away);
  });
}

TEST_F(SightingsTest, ARollStopsIfAGuestHasLeftWhileItsClientWasAway) {
  test([&]() -> Task<> {
    co_await add_db();
    RollApi rolls(coordinator());
    api::RollRequest request;
    request.add_racks("r3");
    request.set_return_guests(true);
    request.set_runner(random_id());
    api::Roll roll = co_await rolls.start(request, "ada");
    api::AdvanceRoll next;
    next.set_id(roll.id());
    next.set_runner(request.runner());
    while (roll.racks(0).step() != api::Roll::Rack::RETURNING || roll.racks(0).drain().empty()) {
      racks_->hold_moves = roll.racks(0).step() > api::Roll::Rack::DRAINING;
      roll = co_await rolls.advance(next, "ada");
      next.clear_outcomes();
      if (!roll.run_now().empty()) next.add_running("r3");
      if (!roll.run_now().empty() || roll.racks(0).step() == api::Roll::Rack::CHECKING) {
        api::AdvanceRoll::Outcome& outcome = *next.add_outcomes();
        outcome.set_rack("r3");
        outcome.set_step(roll.racks(0).step());
      }
      co_await sleep(10ms);
    }
    racks_->hold_moves = false;
    api::Drain back;
    back.set_id(roll.racks(0).drain());
    EXPECT_EQ((co_await finish(back)).result(), DrainRecord::DRAINED);
    remove_db(kSource);
    racks_->start_domain(kThird, "db", 2, kGuest);
    roll = co_await rolls.advance(next, "ada");
    EXPECT_EQ(roll.state(), api::Roll::STOPPED);
    EXPECT_THAT(roll.racks(0).stayed(), ElementsAre(IsGone("db", kThird)));
  });
}

}  // namespace
}  // namespace gangway::control

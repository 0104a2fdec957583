// Two requests with one id that are under way at once.
#include <gmock/gmock.h>

#include "control/coordinator/reconciler.h"
#include "control/coordinator/record_gc.h"
#include "control/roll/roll_api.h"
#include "fixture.h"

namespace gangway::control {
namespace {

using testing::UnorderedElementsAre;

class RequestIdTest : public CoordinatorTest {
 protected:
  // Both have arrived before either may write. Each gets its drain's id, or "conflict".
  Task<std::vector<std::string>> send_at_once(std::string one, std::string other) {
    std::vector<std::string> answers;
    const auto send = [&](std::string place) -> Task<> {
      api::DrainRequest numbered = request(place);
      numbered.set_request_id(7);
      try {
        answers.push_back((co_await start(numbered)).id());
      } catch (const Error& error) {
        answers.emplace_back(error.kind() == Error::kConflict ? "conflict" : error.what());
      }
    };
    std::optional<Semaphore::Permit> turn = co_await coordinator().reconciler()->await_turn();
    TaskGroup requests;
    requests.start(send(one));
    requests.start(send(other));
    for (int i = 0; i < 2; ++i) co_await drain_api().confirmed_list();  // which come after them
    turn.reset();
    co_await requests.join();
    co_return answers;
  }
};

TEST_F(RequestIdTest, StartsADrainForOnlyOneOfTwoPlaces) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    EXPECT_THAT(co_await send_at_once("r1-h01", "r1-h02"),
                UnorderedElementsAre("d-0000000007", "conflict"));
  });
}

TEST_F(RequestIdTest, JoinsADrainForOnlyOneOfTwoPlaces) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain rack = co_await start(request("r1"));
    EXPECT_THAT(co_await send_at_once("r1-h01", "r1-h02"),
                UnorderedElementsAre(rack.id(), "conflict"));
  });
}

TEST_F(RequestIdTest, GivesARepeatTheSameDrain) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    EXPECT_THAT(co_await send_at_once("r1", "r1"),
                UnorderedElementsAre("d-0000000007", "d-0000000007"));
  });
}

TEST_F(RequestIdTest, IsRefusedOnceItsDrainIsNoLongerKept) {
  test([&]() -> Task<> {
    api::DrainRequest numbered = request("r2-h01");
    numbered.set_request_id(7);
    const api::Drain first = co_await finish(co_await start(numbered));
    for (int i = 0; i < 20; ++i) co_await drain("r2-h01");
    co_await eventually([&] { return control_->ledger.drains.find(first.id()) == nullptr; });
    EXPECT_EQ(co_await failure_of(start(numbered)), Error::kConflict);
  });
}

TEST_F(RequestIdTest, IsRefusedOnceTheDrainThatItJoinedIsNoLongerKept) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain first = co_await start(request("r1-h01"));
    api::DrainRequest numbered = request("r1-h01");
    numbered.set_request_id(7);
    EXPECT_EQ((co_await start(numbered)).id(), first.id());
    racks_->hold_moves = false;
    co_await finish(first);
    co_await cordon("r1-h01", false);
    for (int i = 0; i < 20; ++i) co_await drain("r1-h01");
    ClusterView& cluster = coordinator().reconciler()->cluster;
    co_await gc_records(cluster);
    co_await eventually([&] { return cluster.ledger.drains.find(first.id()) == nullptr; });
    EXPECT_EQ(co_await failure_of(start(numbered)), Error::kConflict);

    const std::vector<Event> later(100, {.kind = "notice", .text = "a later event"});
    for (int i = 0; i < 100; ++i) co_await cluster.term.write_with_events({}, later);
    co_await eventually([&] {
      return std::ranges::none_of(cluster.records.events.all(), [&](auto& each) {
        return each.second.record.drain() == first.id();
      });
    });
    EXPECT_EQ(co_await failure_of(start(numbered)), Error::kConflict);
  });
}

TEST_F(RequestIdTest, StartsNoSecondDrainWhicheverRecordIsUnreadable) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain first = co_await start(request("r1-h01"));
    api::DrainRequest joined = request("r1-h01");
    joined.set_request_id(7);
    co_await start(joined);
    racks_->hold_moves = false;
    co_await finish(first);
    const Records& records = coordinator().records();
    co_await store_.put(records.ledger.drains.key(first.id()), "\xff\xff");
    EXPECT_EQ(co_await failure_of(start(joined)), Error::kCorrupt);
    const auto events = records.events.all();
    for (const auto& each : events) co_await store_.put(records.events.key(each.first), "\xff\xff");
    co_await store_.put("/gangway/requests/0000000007", "\xff\xff");
    EXPECT_EQ(co_await failure_of(start(joined)), Error::kCorrupt);
    EXPECT_EQ(records.ledger.drains.readable().size(), 0);
  });
}

TEST_F(RequestIdTest, ARollsEarlierRunnerNeitherTakesItBackNorStartsAnother) {
  test([&]() -> Task<> {
    RollApi rolls(coordinator());
    api::RollRequest first;
    first.add_racks("r3");
    first.set_runner(7);
    api::RollRequest second = first;
    second.set_runner(8);
    api::CancelRoll cancel;
    cancel.set_id((co_await rolls.start(first, "ada")).id());
    co_await rolls.start(second, "ada");
    EXPECT_EQ((co_await rolls.start(first, "ada")).request().runner(), 8);
    co_await rolls.cancel(cancel, "ada");
    EXPECT_EQ((co_await rolls.start(first, "ada")).state(), api::Roll::CANCELLED);
  });
}

}  // namespace
}  // namespace gangway::control

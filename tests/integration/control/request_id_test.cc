// Two requests with one id that are under way at once.
#include <gmock/gmock.h>

#include "control/reconciler.h"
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

}  // namespace
}  // namespace gangway::control

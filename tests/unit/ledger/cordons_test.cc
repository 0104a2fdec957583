#include "ledger/rules/cordons.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/error.h"

namespace gangway::ledger {
namespace {

using proto::PlaceRecord;
using Rack = api::Roll::Rack;
using testing::ElementsAre;

// One rack, two administrators and a roll of each. A request to lift a cordon arrives at one moment
// and is carried out at any later one, whether its client still waits or not.
struct World {
  struct Person {
    bool relies = false;                        // on a "safe" that they have not given up
    std::set<std::pair<uint64_t, bool>> asked;  // the takings seen, and whether it is a return
    api::Roll roll;
    Rack rack;
    bool command_runs = false;  // these two in truth
    bool has_ordered_reboot = false;
  };
  PlaceRecord place;
  std::map<std::string, Person> people{{"ada", {}}, {"bob", {}}};
  std::string story;

  std::string key() const {
    std::string text = fmt::format("{}", place.cordoned());
    for (const std::string& holder : place.holders()) text += holder;
    for (const auto& [name, each] : people) {
      text +=
          fmt::format("|{} {} {} {} {}", each.relies, each.command_runs, each.has_ordered_reboot,
                      each.roll.SerializeAsString(), each.rack.SerializeAsString());
      std::set<int> kinds;
      for (const auto& [seen, is_return] : each.asked)
        kinds.insert(2 * (seen == place.takings()) + is_return);
      for (const int kind : kinds) text += std::to_string(kind);
    }
    return text;
  }

  void lift(Release release) {
    for (const auto& [name, each] : people) {
      if (may_be_going_down(each.roll, each.rack, [](auto&) { return "boot"; }))
        release.going_down = "a roll";
    }
    try {
      place = release_cordon("r1", place, release);
    } catch (const Error& refusal) {
      EXPECT_EQ(refusal.kind(), Error::kConflict);
    }
  }
};

std::vector<World> successors(const World& before) {
  std::vector<World> all;
  for (const auto& entry : before.people) {
    const std::string& name = entry.first;
    const World::Person& was = entry.second;
    const auto may = [&](bool is_possible, const char* what, const auto& act) {
      if (!is_possible) return;
      World& world = all.emplace_back(before);
      world.story += fmt::format("{}: {}; ", name, what);
      act(world, world.people[name]);
    };
    may(true, "drain", [&](World& world, auto& person) {
      world.place = take_cordon(world.place, name, 1);
      person.relies = true;
    });
    for (const bool is_return : {false, true}) {
      may(true, is_return ? "return" : "uncordon", [&](World& world, auto& person) {
        person.asked.emplace(world.place.takings(), is_return);
        person.relies = false;
      });
    }
    for (const auto& request : was.asked) {
      may(true, "a request is carried out", [&](World& world, auto& person) {
        person.asked.erase(request);
        world.lift({.holder = name, .takings = request.first, .must_open = request.second});
      });
    }
    const bool is_open = was.roll.state() == api::Roll::RUNNING;
    const auto is_at = [&](Rack::Step step) { return is_open && was.rack.step() == step; };
    may(is_at(Rack::WAITING), "roll", [](World& world, auto& person) {
      world.place = take_cordon(world.place, kRoll, 1);
      person.rack.set_step(Rack::DRAINED);
    });
    may(is_at(Rack::DRAINED) && before.place.cordoned(), "command", [](World&, auto& person) {
      person.rack.set_step(Rack::RUNNING);
      person.command_runs = true;
      person.has_ordered_reboot = person.roll.request().await_reboot();
      api::Roll::Boot& boot = *person.rack.add_boots();
      boot.set_id("boot");
      boot.set_must_end(person.has_ordered_reboot);
    });
    may(was.has_ordered_reboot, "the host reboots", [](World&, auto& person) {
      person.has_ordered_reboot = false;
      person.rack.mutable_boots(0)->set_id("an earlier boot");
    });
    may(is_open && was.roll.has_request(), "repeat without --reboots",
        [](World&, auto& person) { person.roll.clear_request(); });
    may(was.command_runs, "it ends", [](World&, auto& person) { person.command_runs = false; });
    const bool has_ended = may_be_running(was.rack) && !was.command_runs;
    may(has_ended, "success", [](World&, auto& person) { person.rack.set_step(Rack::RETURNING); });
    may(has_ended, "failure", [](World&, auto& person) { person.rack.set_failure("status 1"); });
    may(is_at(Rack::RETURNING), "the roll lets go", [](World& world, auto& person) {
      world.lift({.holder = kRoll, .takings = world.place.takings()});
      person.rack.set_step(Rack::DONE);
    });
    may(is_open, "cancel",
        [](World&, auto& person) { person.roll.set_state(api::Roll::CANCELLED); });
  }
  World& after_election = all.emplace_back(before);
  after_election.story += "new coordinator; ";
  for (auto& [name, each] : after_election.people) each.asked.clear();
  return all;
}

PlaceRecord without_holders() {
  PlaceRecord place;
  place.set_cordoned(true);
  return place;
}

TEST(CordonsTest, InNoOrderIsAPlaceOpenWhileSomebodyReliesOnIt) {
  std::vector<World> queue(2);
  queue[1].place = without_holders();
  queue.emplace_back().people["ada"].roll.mutable_request()->set_await_reboot(true);
  queue.back().people["bob"].roll.set_state(api::Roll::CANCELLED);  // which keeps the search small
  std::set<std::string> seen;
  size_t openings = 0;
  for (size_t i = 0; i < queue.size(); ++i) {
    for (World& world : successors(queue[i])) {
      for (const auto& [name, each] : world.people)
        ASSERT_TRUE(world.place.cordoned() ||
                    !(each.relies || each.command_runs || each.has_ordered_reboot))
            << world.story;
      openings += queue[i].place.cordoned() && !world.place.cordoned();
      // Two waiting requests are enough for every way in which one overtakes another.
      if (world.people["ada"].asked.size() + world.people["bob"].asked.size() > 2) continue;
      if (seen.insert(world.key()).second) queue.push_back(std::move(world));
    }
    queue[i] = {};
  }
  EXPECT_GT(openings, 1000);
}

TEST(CordonsTest, EachHolderLiftsOnlyTheirOwnUnlessTheyForceIt) {
  const PlaceRecord both = take_cordon(take_cordon({}, "ada", 7), "bob", 9);
  EXPECT_EQ(both.cordoned_after(), 7);
  EXPECT_THAT(release_cordon("r1", both, {.holder = "ada", .takings = 2}).holders(),
              ElementsAre("bob"));
  EXPECT_THROW(release_cordon("r1", both, {.holder = "ada", .takings = 2, .must_open = true}),
               Error);
  EXPECT_FALSE(
      release_cordon("r1", both, {.holder = "cy", .takings = 2, .is_forced = true}).cordoned());
  EXPECT_THROW(
      release_cordon("r1", both, {.takings = 2, .is_forced = true, .going_down = "a roll"}), Error);
}

TEST(CordonsTest, ACordonThatWasStoredWithoutHoldersStillWorks) {
  EXPECT_FALSE(release_cordon("r1", without_holders(), {.holder = "ada"}).cordoned());
  // An open roll that made it goes on, with or without another drain.
  EXPECT_FALSE(release_cordon("r1", without_holders(), {.holder = kRoll}).cordoned());
  const Release by_roll{.holder = kRoll, .takings = 1};
  EXPECT_FALSE(
      release_cordon("r1", retake_cordon_for_roll(without_holders(), 1), by_roll).cordoned());
  // A new roll leaves it to any administrator.
  const PlaceRecord left = release_cordon("r1", take_cordon(without_holders(), kRoll, 1), by_roll);
  EXPECT_TRUE(left.cordoned());
  EXPECT_FALSE(release_cordon("r1", left, {.holder = "ada", .takings = 1}).cordoned());
}

TEST(CordonsTest, ARebootIsAwaitedEvenAfterItsRollHasGivenUp) {
  api::Roll roll;
  roll.set_state(api::Roll::CANCELLED);
  roll.mutable_request()->set_await_reboot(true);
  Rack rack;
  rack.set_step(Rack::BOOTING);
  rack.set_failure("h1 has not rebooted");
  rack.add_boots()->set_id("old");
  EXPECT_TRUE(may_be_going_down(roll, rack, [](auto&) { return "old"; }));
  EXPECT_FALSE(may_be_going_down(roll, rack, [](auto&) { return "new"; }));
}

}  // namespace
}  // namespace gangway::ledger

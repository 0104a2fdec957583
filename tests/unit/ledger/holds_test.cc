#include "ledger/rules/holds.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

namespace gangway::ledger {
namespace {

using namespace place_event;
using testing::ElementsAre;

const Circumstances kNow{7, [](auto&) { return "boot"; }};

Place after(const std::vector<PlaceEvent>& events, Place place = {}) {
  for (const PlaceEvent& event : events) place = apply_or_throw("r1", place, event, kNow);
  return place;
}

std::optional<PlaceRefusal::Cause> refusal_of(const Place& place, const PlaceEvent& event,
                                              const Circumstances& now = kNow) {
  const auto result = ledger::apply(place, event, now);
  const auto* refusal = std::get_if<PlaceRefusal>(&result);
  return refusal != nullptr ? std::optional(refusal->cause) : std::nullopt;
}

Boots reboot_of(const std::string& boot) {
  Boots boots;
  boots.Add()->set_id(boot);
  boots[0].set_must_end(true);
  return boots;
}

// One rack, two administrators, and rolls that either can start, repeat, take over or cancel. A
// request to lift a hold arrives at one moment and is carried out at any later one, whether its
// client still waits or not.
struct World {
  struct Person {
    bool relies_on_drain = false, relies_on_roll = false;
    std::set<std::pair<uint64_t, bool>> asked;  // the last hold seen, and whether it is a return
  };
  Place place;
  std::map<std::string, Person> people{{"ada", {}}, {"bob", {}}};
  Holder roll;  // the latest
  bool is_open = false;
  bool command_runs = false, reboot_is_due = false;  // in truth
  std::string story;

  const Hold* hold() const { return roll.roll.empty() ? nullptr : hold_of_roll(place, roll.roll); }
  bool is_at(Hold::State state) const { return hold() != nullptr && hold()->state() == state; }
  void step(Hold::State state) {
    attempt(Advance{roll, state, reboot_is_due ? reboot_of("boot") : Boots()});
  }
  bool attempt(const PlaceEvent& event) {
    auto result = ledger::apply(place, event, kNow);
    if (auto* changed = std::get_if<Place>(&result)) place = std::move(*changed);
    return std::holds_alternative<Place>(result);
  }

  // Ids count only by whether a waiting request has seen them.
  std::string key() const {
    std::string text = fmt::format("{} {} {} {}", roll.owner, is_open, command_runs, reboot_is_due);
    std::set<std::string> holds;
    for (const Hold& each : place.holds()) {
      std::string line =
          fmt::format("|{} {} {} {} {}", each.owner(), each.roll().empty(),
                      each.roll() == roll.roll, int{each.state()}, each.boots_size());
      for (const auto& [name, person] : people) {
        for (const auto& [seen, is_return] : person.asked) line += each.id() > seen ? "n" : "o";
      }
      holds.insert(line);
    }
    for (const auto& [name, each] : people) {
      text += fmt::format("|{} {}", each.relies_on_drain, each.relies_on_roll);
      for (const auto& [seen, is_return] : each.asked) text += is_return ? "r" : "u";
    }
    return text + fmt::format("{}", fmt::join(holds, ""));
  }
};

std::vector<World> successors(const World& before) {
  std::vector<World> all;
  for (const auto& entry : before.people) {
    const std::string& name = entry.first;
    const auto may = [&](bool is_possible, const char* what, const auto& act) {
      if (!is_possible) return;
      World& world = all.emplace_back(before);
      world.story += fmt::format("{}: {}; ", name, what);
      act(world, world.people[name]);
    };
    may(true, "drain",
        [&](World& world, auto& person) { person.relies_on_drain = world.attempt(Take{{name}}); });
    for (const bool is_return : {false, true}) {
      may(true, is_return ? "return" : "uncordon", [&](World& world, auto& person) {
        person.asked.emplace(world.place.last_hold(), is_return);
        person.relies_on_drain = person.relies_on_roll = false;
      });
    }
    may(true, "a whole uncordon", [&](World& world, auto& person) {
      person.relies_on_drain = person.relies_on_roll = false;
      world.attempt(Release{{name}, world.place.last_hold()});
    });
    for (const auto& request : entry.second.asked) {
      may(true, "a request is carried out", [&](World& world, auto& person) {
        person.asked.erase(request);
        world.attempt(Release{{name}, request.first, /*is_forced=*/false, request.second});
      });
    }
    may(!before.is_open, "new roll", [&](World& world, auto&) {
      const Holder next{name, fmt::format("r-{}", world.place.last_hold())};
      world.is_open = world.attempt(Take{next});
      if (world.is_open) world.roll = next;
    });
    may(before.is_open && !before.is_at(Hold::COMMAND_MAY_RUN), "repeat", [&](World& world, auto&) {
      world.roll.owner = name;
      world.step(Hold::EMPTYING);
      world.attempt(Take{world.roll});
    });
    if (before.roll.owner != name) continue;
    const bool is_idle = before.is_at(Hold::EMPTYING) || before.is_at(Hold::TOLD_SAFE);
    may(before.is_open && is_idle && !before.reboot_is_due, "command",
        [](World& world, auto& person) {
          person.relies_on_roll = world.command_runs = world.reboot_is_due = true;
          world.step(Hold::COMMAND_MAY_RUN);
        });
    may(before.reboot_is_due, "the host reboots", [](World& world, auto&) {
      world.reboot_is_due = false;
      if (world.hold() != nullptr) world.step(world.hold()->state());
    });
    may(before.command_runs, "it ends", [](World& world, auto&) { world.command_runs = false; });
    const bool has_ended = before.is_at(Hold::COMMAND_MAY_RUN) && !before.command_runs;
    may(has_ended, "failure", [](World& world, auto&) { world.step(Hold::TOLD_SAFE); });
    may(has_ended && before.is_open, "success", [](World& world, auto& person) {
      world.step(Hold::TOLD_SAFE);
      if (!world.attempt(Release{world.roll, world.place.last_hold()})) return;
      person.relies_on_roll = world.is_open = false;
    });
    may(before.is_open, "cancel", [](World& world, auto&) { world.is_open = false; });
  }
  World& after_election = all.emplace_back(before);
  after_election.story += "new coordinator; ";
  for (auto& [name, each] : after_election.people) each.asked.clear();
  return all;
}

Place from_protocol_7() {
  Place place;
  place.set_cordoned(true);
  return place;
}

TEST(HoldsTest, InNoOrderIsAPlaceOpenWhileSomebodyReliesOnIt) {
  std::vector<World> queue(2);
  queue[1].place = after({Convert()}, from_protocol_7());
  std::set<std::string> seen;
  size_t openings = 0;
  for (size_t i = 0; i < queue.size(); ++i) {
    for (World& world : successors(queue[i])) {
      bool is_needed = world.command_runs || world.reboot_is_due;
      for (const auto& [name, each] : world.people)
        is_needed |= each.relies_on_drain || each.relies_on_roll;
      ASSERT_TRUE(world.place.cordoned() || !is_needed) << world.story;
      ASSERT_LE(world.place.holds_size(), 5) << world.story;
      openings += queue[i].place.cordoned() && !world.place.cordoned();
      // A waiting request can be overtaken by a whole uncordon, so one is enough.
      if (world.people["ada"].asked.size() + world.people["bob"].asked.size() > 1) continue;
      if (seen.insert(world.key()).second) queue.push_back(std::move(world));
    }
    queue[i] = {};
  }
  EXPECT_GT(openings, 1000);
}

TEST(HoldsTest, EachOwnerLiftsOnlyTheirOwnUnlessTheyForceIt) {
  const Place both = apply_or_throw("r1", after({Take{{"ada"}}}), Take{{"bob", "r-1"}}, {9});
  EXPECT_EQ(both.cordoned_after(), 7);
  EXPECT_THAT(owners_of(after({Release{{"ada"}, 2}}, both)), ElementsAre("bob"));
  EXPECT_THAT(owners_of(after({Release{{"bob"}, 2}}, both)), ElementsAre("ada"));
  EXPECT_EQ(refusal_of(both, Release{.holder = {"ada"}, .last_hold = 2, .must_open = true}),
            PlaceRefusal::kHeldByOthers);
  const Release force{.holder = {"cy"}, .last_hold = 9, .is_forced = true};
  EXPECT_FALSE(after({force}, both).cordoned());
  EXPECT_EQ(refusal_of(after({Advance{{"bob", "r-1"}, Hold::CHECK_MAY_RUN}}, both), force),
            PlaceRefusal::kGoingDown);
}

TEST(HoldsTest, ALateReleaseLiftsNoNewerHold) {
  const Place place = after({Take{{"ada"}}, Take{{"bob"}}, Take{{"ada"}}});
  EXPECT_EQ(refusal_of(place, Release{{"ada"}, 2}), PlaceRefusal::kTakenAgain);
  EXPECT_EQ(refusal_of(place, Release{{"bob"}, 2, /*is_forced=*/true}), PlaceRefusal::kTakenAgain);
  EXPECT_THAT(owners_of(after({Release{{"bob"}, 2}}, place)), ElementsAre("ada"));
}

TEST(HoldsTest, ATakeoverLeavesAHoldOnlyToAnOwnerWhoWasToldSafe) {
  const Holder first{"ada", "r-1"}, second{"ada", "r-2"}, taken{"bob", "r-2"};
  EXPECT_THAT(owners_of(after({Take{first}, Take{second}, Advance{taken}})), ElementsAre("bob"));
  const Place told = after({Take{first}, Advance{first, Hold::TOLD_SAFE}, Take{second}});
  EXPECT_THAT(owners_of(after({Advance{taken}, Advance{{"cy", "r-2"}}}, told)),
              ElementsAre("ada", "cy"));
  EXPECT_THAT(owners_of(after({Advance{.holder = taken, .former_owner_is_done = true}}, told)),
              ElementsAre("bob"));
}

TEST(HoldsTest, AHoldKeepsItsReasonUntilItGetsAnother) {
  const Place place = after({Take{{"ada"}, "new switch"}, Take{{"ada"}}});
  EXPECT_EQ(place.holds(0).reason(), "new switch");
  EXPECT_EQ(after({Take{{"ada"}, "new PDU"}}, place).holds(0).reason(), "new PDU");
}

TEST(HoldsTest, ACordonThatWasStoredWithoutHoldersIsAnybodysOnceItIsConverted) {
  EXPECT_EQ(refusal_of(from_protocol_7(), Release{{"ada"}, 9}), PlaceRefusal::kHoldsUnknown);
  const Holder roll{"bob", "r-1"};
  const Place left = after({Convert(), Take{roll}, Release{roll, 2}}, from_protocol_7());
  EXPECT_TRUE(left.cordoned());
  EXPECT_FALSE(after({Release{{"ada"}, 2}}, left).cordoned());
}

TEST(HoldsTest, ARebootIsAwaitedUntilItsHostIsKnownToBeInANewBootOrForgotten) {
  const Holder roll{"ada", "r-1"};
  const Place place = after({Take{roll}, Advance{roll, Hold::TOLD_SAFE, reboot_of("old")}});
  const auto is_held = [&](std::optional<std::string> boot) {
    const Circumstances now{7, [&](auto&) { return boot; }};
    EXPECT_EQ(refusal_of(place, Take{{"ada", "r-2"}}, now),
              refusal_of(place, Release{roll, 9}, now));
    return refusal_of(place, Release{roll, 9}, now) == PlaceRefusal::kGoingDown;
  };
  EXPECT_TRUE(is_held("old"));
  EXPECT_TRUE(is_held(kUnknownBoot));
  EXPECT_FALSE(is_held("new"));
  EXPECT_FALSE(is_held(std::nullopt));
}

}  // namespace
}  // namespace gangway::ledger

// Two administrators work at random on the real coordinator, which changes now and then.
// tests/unit/ledger/holds_test.cc explores every order, but of the rules alone.
#include <random>

#include "control/roll/roll_api.h"
#include "fixture.h"

namespace gangway::control {
namespace {

using api::Roll;

class CordonOrdersTest : public CoordinatorTest {
 protected:
  inline static const std::string kRack = "r1";
  static constexpr int kMaxTurns = 1000;

  struct Person {
    std::string name;
    std::mt19937 random;
    std::string drain;    // theirs, until they give the rack up
    bool relies = false;  // on that drain's "safe"
    api::AdvanceRoll roll;
    bool command_runs = false;  // in truth
    bool is_in_doubt = false;   // the roll says that it may
  };

  Task<> drain_as(Person& person) {
    if (person.drain.empty())
      person.drain = (co_await drain_api().start_drain(request(kRack), person.name)).id();
    api::WatchDrain watch;
    watch.set_id(person.drain);
    watch.set_wait_ms(100);
    if ((co_await drain_api().watch_drain(watch)).safe_to_switch_off())
      safes_ += !std::exchange(person.relies, true);
  }

  Task<> give_up(Person& person, bool returns) {
    person.drain.clear();
    person.relies = false;
    api::DrainRequest back;
    back.add_return_to(kRack);
    api::Cordon uncordon;
    uncordon.add_places(kRack);
    uncordon.set_cordoned(false);
    if (returns) co_await drain_api().start_drain(back, person.name);
    if (!returns) co_await cluster_api().cordon(uncordon, person.name);
  }

  Task<> start_roll(Person& person) {
    // The last client says how its command has ended. Otherwise the rack would be held for ever.
    const auto error = co_await try_await(advance(person));
    if (person.command_runs ||
        (error && error->kind() != Error::kConflict && error->kind() != Error::kNotFound) ||
        (!error && person.is_in_doubt))
      co_return;
    api::RollRequest request;
    request.add_racks(kRack);
    request.set_runner(random_id());
    request.set_return_guests(person.random() % 2 == 0);
    const Roll roll = co_await RollApi(coordinator()).start(request, person.name);
    person.roll.Clear();
    person.roll.set_id(roll.id());
    person.roll.set_runner(request.runner());
  }

  Task<> advance(Person& person) {
    const Roll roll = co_await RollApi(coordinator()).advance(person.roll, person.name);
    if (roll.state() == Roll::DONE && (people_[0].relies || people_[1].relies))
      done_.insert(roll.id());
    if (roll.racks(0).step() == Roll::Rack::CHECKING) report(person, Roll::Rack::CHECKING);
    person.is_in_doubt =
        roll.racks(0).step() == Roll::Rack::RUNNING && roll.racks(0).failure().empty();
    if (roll.state() == Roll::CANCELLED && person.is_in_doubt && !person.command_runs)
      report(person, Roll::Rack::RUNNING);
    if (roll.run_now().empty()) co_return;
    EXPECT_FALSE(people_[0].command_runs || people_[1].command_runs);
    person.roll.add_running(kRack);
    person.command_runs = true;
    ++commands_;
  }

  static void report(Person& person, Roll::Rack::Step step) {
    api::AdvanceRoll::Outcome& outcome = *person.roll.add_outcomes();
    outcome.set_rack(kRack);
    outcome.set_step(step);
    if (person.random() % 4 == 0) outcome.set_failure("has failed");
  }

  Task<> act(Person& person) {
    const int choice = person.random() % 16;
    if (choice < 2) co_return co_await drain_as(person);
    if (choice < 6) co_return co_await give_up(person, choice < 4);
    if (choice < 13) co_return co_await advance(person);
    // Most rolls are left alone, or none would reach its end.
    const auto runs = [](auto& each) { return each.second.record.state() == Roll::RUNNING; };
    const bool meddles = person.random() % 8 == 0;
    if (choice == 13 && meddles) {
      api::CancelRoll cancel;
      cancel.set_id(people_[person.random() % 2].roll.id());
      co_await RollApi(coordinator()).cancel(cancel, person.name);
    } else if (std::exchange(person.command_runs, false)) {
      report(person, Roll::Rack::RUNNING);
    } else if (meddles || std::ranges::none_of(coordinator().records().rolls.all(), runs)) {
      co_await start_roll(person);
    }
  }

  void check() {
    const ledger::Ledger& ledger = control_->ledger;
    const bool is_open = !value_at(ledger.places.all(), kRack).record.cordoned();
    openings_ += !std::exchange(was_open_, is_open) && is_open;
    for (const Person& person : people_) {
      if (!person.relies && !person.command_runs) continue;
      EXPECT_FALSE(is_open) << person.name;
      for (const auto& [name, guest] : ledger.guests.all())
        EXPECT_FALSE(guest.record.owner().starts_with(kRack)) << name;
    }
  }

  int rarest() const {
    return std::min<int>({safes_, commands_, openings_, static_cast<int>(done_.size())});
  }
  bool is_over() const { return HasFailure() || rarest() >= 4; }

  Task<> work(Person& person) {
    for (int turn = 1; turn < kMaxTurns && !is_over(); ++turn) {
      co_await try_await(act(person));  // most requests may be refused
      check();
      if (person.name == "ada" && turn % 30 == 0) co_await depose();
      co_await sleep(5ms);
    }
  }

  std::array<Person, 2> people_{{{"ada", std::mt19937(1)}, {"bob", std::mt19937(2)}}};
  int safes_ = 0, commands_ = 0, openings_ = 0;
  Names done_;  // the rolls that were seen to be done while somebody relied on the rack
  bool was_open_ = true;
};

TEST_F(CordonOrdersTest, NoGuestEntersARackOnWhichSomebodyRelies) {
  test([&]() -> Task<> {
    TaskGroup administrators;
    for (Person& person : people_) administrators.start(work(person));
    co_await administrators.join();
    EXPECT_GT(rarest(), 0);
  });
}

}  // namespace
}  // namespace gangway::control

// The upgrade from protocol 8. tests/e2e/test_upgrade.py has what that release really stored.
#include "control/coordinator/record_gc.h"
#include "control/roll/roll_api.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using api::Roll;
using testing::ElementsAre;

class OldHoldsTest : public CoordinatorTest {
 protected:
  const Records& records() { return coordinator().records(); }

  Task<> put(std::string key, std::optional<std::string> value) {
    etcd::Transaction transaction;
    transaction.writes[key] = value;
    co_await store_.etcd().transact(transaction, kTimeout);
    co_await coordinator().catch_up();
  }
  Task<> put_cordon(std::string place, std::string holders) {
    ledger::Place record;
    record.set_cordoned(true);
    record.set_cordoned_after(records().ledger.cache.revision());
    for (const char holder : holders) record.add_old_holders(holder == 'r' ? "(a roll)" : "bob");
    return put(records().ledger.places.key(place), record.SerializeAsString());
  }
  static Roll roll_of(const std::string& owner, Roll::State state, Roll::Rack::Step step) {
    Roll roll;
    roll.set_id("r-" + owner);
    roll.set_started_by(owner);
    roll.set_started_unix_ms(unix_ms());
    roll.set_state(state);
    roll.mutable_request()->add_racks("r3");
    roll.mutable_request()->set_runner(7);
    roll.mutable_request()->set_at_once(1);
    roll.add_racks()->set_name("r3");
    roll.mutable_racks(0)->set_step(step);
    return roll;
  }
  Task<> put_roll(Roll roll) {
    return put(records().rolls.key(roll.id()), roll.SerializeAsString());
  }
  Task<> forget_requests() {
    const auto requests = records().requests.all();
    for (const auto& each : requests)
      co_await put(records().requests.key(each.first), std::nullopt);
  }
  Names owners(const std::string& place) { return ledger::owners_of(records().place(place)); }
};

TEST_F(OldHoldsTest, ARollsCordonIsThatOfTheRollUnderWhichItBegan) {
  test([&]() -> Task<> {
    co_await put_roll(roll_of("cy", Roll::CANCELLED, Roll::Rack::RUNNING));
    co_await put_cordon("r2", "");
    co_await put_cordon("r3", "rb");
    co_await put_roll(roll_of("ada", Roll::CANCELLED, Roll::Rack::DRAINED));
    co_await depose();
    EXPECT_THAT(owners("r3"), ElementsAre("ada", "bob"));
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    EXPECT_THAT(owners("r3"), ElementsAre("bob"));
    co_await cordon("r2", false);
  });
}

TEST_F(OldHoldsTest, ARebootThatProtocol7AwaitedIsStillDue) {
  test([&]() -> Task<> {
    Roll roll = roll_of("ada", Roll::CANCELLED, Roll::Rack::BOOTING);
    roll.mutable_request()->set_await_reboot(true);
    roll.mutable_request()->add_no_reboot("r3-h02");
    for (const char* host : {"r3-h01", "r3-h02"}) {
      Roll::Boot& boot = *roll.mutable_racks(0)->add_boots();
      boot.set_host(host);
      boot.set_id(records().ledger.hosts.find(host)->boot_id());
    }
    co_await put_cordon("r3", "");
    co_await put_roll(roll);
    co_await depose();
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    co_await racks_->reboot("r3-h01");
    co_await cordon("r3", false);
  });
}

// Protocol 8 lets anybody lift a cordon that names no holder.
TEST_F(OldHoldsTest, AnOldCoordinatorSeesWhoHoldsACordonAndWhatItChangesCounts) {
  test([&]() -> Task<> {
    Roll roll = roll_of("ada", Roll::RUNNING, Roll::Rack::DRAINED);
    co_await put_cordon("r2", "b");
    co_await put_cordon("r3", "r");
    co_await put_roll(roll);
    co_await depose();
    EXPECT_THAT(records().place("r2").old_holders(), ElementsAre("bob"));
    EXPECT_THAT(records().place("r3").old_holders(), ElementsAre("(a roll)"));

    ledger::Place place = records().place("r2");
    place.set_old_holders(0, "cy");
    co_await put(records().ledger.places.key("r2"), place.SerializeAsString());
    roll.mutable_racks(0)->set_step(Roll::Rack::RUNNING);
    co_await put_roll(roll);
    co_await depose();
    EXPECT_THAT(owners("r2"), ElementsAre("cy"));
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    EXPECT_EQ((co_await racks_->ledger_of("r3-h01").going_down()).roll(), roll.id());
  });
}

TEST_F(OldHoldsTest, ACordonWaitsForAnUnreadableRoll) {
  test([&]() -> Task<> {
    const Roll roll = roll_of("ada", Roll::RUNNING, Roll::Rack::RUNNING);
    co_await put(records().rolls.key(roll.id()), "\xff\xff");
    co_await put_cordon("r2", "b");
    co_await put_cordon("r3", "r");
    co_await depose();
    EXPECT_THAT(owners("r2"), ElementsAre("bob"));
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kCorrupt);
    co_await put_roll(roll);
    co_await gc_records(coordinator().reconciler()->cluster);
    EXPECT_EQ(co_await failure_of(cordon("r3", false)), Error::kConflict);
    EXPECT_EQ((co_await racks_->ledger_of("r3-h01").going_down()).roll(), roll.id());
  });
}

TEST_F(OldHoldsTest, OldRequestsAreKnownWhenTheyAreRepeated) {
  test([&]() -> Task<> {
    api::DrainRequest started = request("r2"), joined = request("r2-h01");
    started.set_request_id(7);
    joined.set_request_id(8);
    const api::Drain drain = co_await finish(co_await start(started));
    proto::EventRecord event;
    event.set_kind("cordon");
    event.set_subject("r2-h01");
    event.set_drain(drain.id());
    event.set_request_id(8);
    co_await put(records().events.key(event_name(0)), event.SerializeAsString());
    Roll roll = roll_of("ada", Roll::DONE, Roll::Rack::DONE);
    roll.add_former_runners(6);
    co_await put_roll(roll);
    co_await forget_requests();
    co_await depose();

    EXPECT_EQ((co_await start(started)).id(), drain.id());
    EXPECT_EQ((co_await start(joined)).id(), drain.id());
    joined.set_places(0, "r3");
    EXPECT_EQ(co_await failure_of(start(joined)), Error::kConflict);
    for (const uint64_t runner : {6, 7}) {
      roll.mutable_request()->set_runner(runner);
      EXPECT_EQ((co_await RollApi(coordinator()).start(roll.request(), "ada")).id(), roll.id());
    }
  });
}

}  // namespace
}  // namespace gangway::control

// A store that may lack decisions makes none, and its acceptance ends all that was open in it.
#include "control/fleet/accepted_store.h"
#include "control/restore/accept_store.h"
#include "domains_fixture.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

// The hosts of r9 are only records, so nothing but the test changes their disputes and verdicts.
class RestoredStoreTest : public DomainsTest {
 protected:
  ledger::Ledger& ledger() { return control_->ledger; }
  Task<> put(std::string key, const google::protobuf::Message& record) {
    co_await store_.put(std::move(key), record.SerializeAsString());
    co_await coordinator().catch_up();
  }
  Task<> restore() { co_await put(std::string(etcd::kRestoredKey), proto::StoreMark()); }
  proto::StoreMark later_mark() {
    proto::StoreMark mark = ledger::stamp_for(ledger(), "any", {}).latest();
    mark.set_revision(9000);
    return mark;
  }
  Task<> dispute(std::string host, proto::StoreMark mark) {
    proto::DisputeRecord record;
    *record.mutable_mark() = std::move(mark);
    co_await put(ledger().disputes.key(host), record);
  }
  Task<> add_verdict(uint64_t id, std::string source) {
    proto::MoveRecord move;
    move.set_id(id);
    move.set_gang("d-earlier");
    move.set_guest("db");
    move.set_source(source);
    move.set_outcome(proto::MoveRecord::ABORTED);
    move.mutable_domain()->set_keeper(source);
    move.mutable_domain()->add_unsettled(source);
    co_await put(ledger().moves.key(ledger::move_name(id)), move);
  }
  bool has_verdict(uint64_t id) { return ledger().moves.find(ledger::move_name(id)) != nullptr; }
  Task<> accept() {
    api::AcceptStore request;
    request.set_store_id(store_name(ledger().lineage.latest().store()));
    co_await accept_store(coordinator(), request, "ada");
  }
};

// The members' disks may have been put back, and the host may have been given guests since.
TEST_F(RestoredStoreTest, ASilentHostIsNotSafeByWhatWasSaidBeforeAllMembersRestarted) {
  test([&]() -> Task<> {
    const api::Drain done = co_await drain("r3", "r2");
    for (const std::string& host : {kSource, std::string("r3-h03")}) {  // with libvirt, and without
      co_await go_away(host);
      co_await confirm_off(host, /*stays_off=*/true);
    }
    EXPECT_TRUE((co_await finish(done)).safe_to_switch_off());

    co_await put(std::string(etcd::kRestartedKey), proto::StoreMark());
    co_await depose();
    co_await eventually([&] { return cluster().racks.live("r3-h01"); });
    for (const std::string& host : {kSource, std::string("r3-h03")}) {
      EXPECT_THAT((co_await finish(done)).not_safe_because(),
                  testing::HasSubstr("confirm-off " + host + " --stays-off"));
      co_await confirm_off(host, /*stays_off=*/true);
    }
    EXPECT_TRUE((co_await finish(done)).safe_to_switch_off());
  });
}

TEST_F(RestoredStoreTest, AReturnVouchesOnlyForAHostThatTheBackupHasAsEmptied) {
  test([&]() -> Task<> {
    co_await drain(kSource, "r2");
    co_await drain("r1-h01", "r2");
    co_await cordon("r1-h01", false);  // it may have been drained again after the backup
    co_await restore();
    co_await accept();
    for (const std::string& host : {kSource, std::string("r1-h01")}) {
      api::DrainRequest back;
      back.add_return_to(host);
      EXPECT_EQ((co_await drain_api().plan_drain(back, "ada")).gone_size(), host != kSource);
      const api::Drain done = co_await finish(co_await start(back));
      EXPECT_EQ(done.moves().committed(), host == kSource ? 1 : 4);
      EXPECT_EQ(done.result() == proto::DrainRecord::DRAINED, host == kSource);
    }
    co_await drain("r1-h01", "r2");
    api::DrainRequest back;
    back.add_return_to("r1-h01");
    EXPECT_EQ((co_await finish(co_await start(back))).result(), proto::DrainRecord::DRAINED);
  });
}

// The lost store may have drained it too, and the operator repeats that drain to be told "safe".
TEST_F(RestoredStoreTest, AReturnDoesNotVouchForTheFirstCordonAfterABackupThatHasNone) {
  test([&]() -> Task<> {
    co_await restore();
    co_await accept();
    api::DrainRequest back;
    back.add_return_to("r1-h01");
    for (const auto result : {proto::DrainRecord::INCOMPLETE, proto::DrainRecord::DRAINED}) {
      co_await drain("r1-h01", "r2");
      const api::Drain done = co_await finish(co_await start(back));
      EXPECT_EQ(done.moves().committed(), 4);
      EXPECT_EQ(done.result(), result);
      EXPECT_EQ((co_await finish(co_await start(back))).result(), result) << "when repeated";
    }
  });
}

TEST_F(RestoredStoreTest, ARepeatedReturnStillKnowsThatItsHostWasReopenedAfterARestore) {
  test([&]() -> Task<> {
    co_await restore();
    co_await accept();
    for (const bool is_cordoned : {true, false}) co_await cordon("r1-h01", is_cordoned);
    co_await drain("r1-h01", "r2");
    api::DrainRequest back;
    back.add_return_to("r1-h01");
    for (int i = 0; i < 2; ++i)
      EXPECT_EQ((co_await finish(co_await start(back))).result(), proto::DrainRecord::DRAINED);
  });
}

TEST_F(RestoredStoreTest, NothingIsSafeUntilItIsAcceptedThoughNoHostDisputesIt) {
  test([&]() -> Task<> {
    const api::Drain done = co_await drain("r3", "r2");
    EXPECT_TRUE(done.safe_to_switch_off());
    co_await restore();
    EXPECT_FALSE((co_await finish(done)).safe_to_switch_off());
    co_await eventually([&] { return !ledger::is_on_probation(ledger()); });
    EXPECT_EQ((co_await cluster_api().status()).disputes_size(), 1);
    co_await accept();
    EXPECT_TRUE((co_await finish(done)).safe_to_switch_off());
    EXPECT_EQ((co_await cluster_api().status()).disputes_size(), 0);
  });
}

TEST_F(RestoredStoreTest, ItsAcceptanceEndsDrainsAndRollsAndDropsUnsettledVerdicts) {
  test([&]() -> Task<> {
    const api::Drain open = co_await start_until_committed();
    api::Roll roll;
    roll.set_id("r-1");
    roll.set_state(api::Roll::RUNNING);
    co_await put(coordinator().records().rolls.key(roll.id()), roll);
    co_await add_verdict(1, "r9-h01");
    co_await restore();
    co_await accept();
    EXPECT_TRUE(cluster().records.unsettled_hosts().empty());
    EXPECT_EQ(coordinator().records().rolls.find(roll.id())->state(), api::Roll::CANCELLED);
    EXPECT_EQ((co_await finish(open)).result(), proto::DrainRecord::CANCELLED);
  });
}

TEST_F(RestoredStoreTest, OneHostsDisputeTouchesOnlyItsOwnMoves) {
  test([&]() -> Task<> {
    co_await add_verdict(1, "r9-h01");
    co_await add_verdict(2, "r9-h02");
    proto::StoreMark of_wrong_store = later_mark();
    of_wrong_store.set_era(77);
    co_await dispute("r9-h01", of_wrong_store);
    co_await eventually([&] { return !ledger::is_on_probation(ledger()); });
    EXPECT_THROW(ledger::check_may_decide(ledger(), {"r9-h01", kSource}), Error);
    EXPECT_NO_THROW(ledger::check_may_decide(ledger(), {"r9-h02", kSource}));
    co_await accept();
    EXPECT_FALSE(has_verdict(1));
    EXPECT_TRUE(has_verdict(2));
  });
}

TEST_F(RestoredStoreTest, HostsThatWereOffDuringTheAcceptanceUndoNothingLater) {
  test([&]() -> Task<> {
    const proto::StoreMark lost = later_mark();
    for (const auto* host : {"r9-h01", "r9-h02"}) co_await dispute(host, lost);
    EXPECT_TRUE(ledger::has_lost_decisions(ledger()));
    co_await accept();
    co_await add_verdict(1, "r9-h03");
    for (const auto* host : {"r9-h03", "r9-h04"}) co_await dispute(host, lost);
    EXPECT_FALSE(ledger::has_lost_decisions(ledger()));
    co_await accept();
    EXPECT_TRUE(has_verdict(1));
  });
}

TEST_F(RestoredStoreTest, AStoreWithOnlyDomainsIsOnProbation) {
  run([&]() -> Task<> {
    co_await store_.healthy(1);
    proto::HostRecord host;
    host.set_has_libvirt(true);
    auto& found = StoreCluster::forever<ledger::Ledger>(store_.connect(0));
    co_await store_.put(found.hosts.key(kSource), host.SerializeAsString());
    found.cache.start();
    co_await found.cache.changed().until([&] { return found.cache.revision() > 0; });
    EXPECT_TRUE(found.was_found_with_guests());
    const auto decide = [&]() -> Task<> { co_return ledger::check_may_decide(found, {}); };
    EXPECT_TRUE(co_await try_await(decide()) || now() >= found.lineage.opened_at() + 8s);
  });
}

}  // namespace
}  // namespace gangway::control

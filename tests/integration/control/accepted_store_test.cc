// No mark ends the wait for a lost store's hosts, unless it is of a later moment.
#include "control/fleet/accepted_store.h"
#include "control/restore/accept_store.h"

#include "fixture.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

// The hosts of r9 are only records, so nothing but the test changes their disputes.
class AcceptedStoreTest : public CoordinatorTest {
 protected:
  static constexpr uint64_t kWithOneMore = 77;  // a digest of hosts

  ledger::Ledger& ledger() { return control_->ledger; }
  Task<> put(std::string key, std::string value) {
    co_await store_.put(std::move(key), std::move(value));
    co_await coordinator().catch_up();
  }
  Task<> add_hosts() {
    for (const std::string name : {"r9-h01", "r9-h02"}) {
      proto::HostRecord host;
      host.set_name(name);
      host.set_rack("r9");
      co_await put(ledger().hosts.key(name), host.SerializeAsString());
    }
  }

  // What a host would keep of this store, if that went on until `revision` and were then lost.
  proto::StoreMark mark_at(etcd::Revision revision) {
    proto::StoreMark mark = ledger::stamp_for(ledger(), "any", {}).latest();
    mark.set_revision(revision);
    return mark;
  }
  Task<> dispute(std::string host, proto::StoreMark mark, bool was_silent = false) {
    proto::DisputeRecord record;
    *record.mutable_mark() = mark;
    record.set_was_silent(was_silent);
    co_await put(ledger().disputes.key(host), record.SerializeAsString());
  }
  // The hosts then follow the store, which ends their disputes.
  Task<> accept(bool no_hosts_missing = false) {
    api::AcceptStore request;
    request.set_no_hosts_missing(no_hosts_missing);
    request.set_store_id(fmt::format("{:016x}", ledger().lineage.latest().store()));
    const api::AcceptedStore accepted = co_await accept_store(coordinator(), request, "ada");
    for (const std::string& host : accepted.hosts()) {
      const etcd::Transaction erase{.writes = {{ledger().disputes.key(host), std::nullopt}}};
      co_await store_.etcd().transact(erase, 60s);
    }
    co_await coordinator().catch_up();
  }
  // Returns the mark of a store that had a host which this one lacks.
  proto::StoreMark mark_with_one_more(etcd::Revision revision) {
    proto::StoreMark mark = mark_at(revision);
    mark.set_hosts(kWithOneMore);
    return mark;
  }
  bool waits() { return !why_former_hosts_are_awaited(coordinator().records()).empty(); }
};

TEST_F(AcceptedStoreTest, AMarkOfAnEarlierLossDoesNotEndTheWait) {
  test([&]() -> Task<> {
    co_await add_hosts();
    const proto::StoreMark first = mark_at(9000);
    co_await dispute("r9-h01", first);
    co_await accept();
    EXPECT_FALSE(waits());

    // The host that was off through both losses disputes the second with the others, and later.
    co_await dispute("r9-h01", mark_with_one_more(5000));
    for (int acceptance = 0; acceptance < 2; ++acceptance) {
      co_await dispute("r9-h02", first, /*was_silent=*/true);
      co_await accept();
      EXPECT_TRUE(waits()) << acceptance;
    }
  });
}

TEST_F(AcceptedStoreTest, AFollowerOfTheLostStoresEventsGetsTheNewOnes) {
  test([&]() -> Task<> {
    co_await add_hosts();
    co_await dispute("r9-h01", mark_at(9000));
    co_await accept();
    api::ListEvents follow;
    follow.set_after(8000);
    const api::EventList list = cluster_api().list_events(follow);
    EXPECT_EQ(std::ranges::count(list.events(), "accept-store", &proto::EventRecord::kind), 1);
  });
}

TEST_F(AcceptedStoreTest, ASecondLossDoesNotEndTheWaitOfTheFirst) {
  test([&]() -> Task<> {
    co_await add_hosts();
    co_await dispute("r9-h01", mark_with_one_more(9000));
    co_await accept();
    EXPECT_TRUE(waits());
    co_await dispute("r9-h01", mark_at(9500));
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

// r9-h01 has followed a backup that was given up again. So its mark counts a loss, and is older.
TEST_F(AcceptedStoreTest, AMarkOfAStoreThatWasGivenUpDoesNotOutrankTheOthers) {
  test([&]() -> Task<> {
    co_await add_hosts();
    proto::StoreMark given_up = mark_at(8000);
    given_up.set_losses(1);
    co_await dispute("r9-h01", given_up);
    co_await dispute("r9-h02", mark_with_one_more(9000));
    co_await accept();
    EXPECT_TRUE(waits());

    given_up.set_revision(8001);  // from a host that was off
    co_await dispute("r9-h01", given_up);
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

TEST_F(AcceptedStoreTest, AMarkOfAStoreThatWasGivenUpDoesNotEndTheWait) {
  test([&]() -> Task<> {
    co_await add_hosts();
    proto::StoreMark given_up = mark_at(8000);
    given_up.set_losses(1);
    co_await dispute("r9-h02", mark_with_one_more(9000));
    co_await accept();
    co_await dispute("r9-h01", given_up);
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

// r9-h01 has followed another restore of the same backup, whose revisions went higher.
TEST_F(AcceptedStoreTest, MarksOfTwoRestoresAreNotComparedByRevision) {
  test([&]() -> Task<> {
    co_await add_hosts();
    co_await dispute("r9-h02", mark_at(7000));
    co_await accept();
    proto::StoreMark other = mark_at(9000);
    EXPECT_EQ(other.accepted_in(), ledger().lineage.latest().era());
    other.set_accepted_in(other.accepted_in() + 1);
    co_await dispute("r9-h01", other);
    co_await dispute("r9-h02", mark_with_one_more(8000));
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

TEST_F(AcceptedStoreTest, AMarkWithTheHighestCountDoesNotHideTheNextLoss) {
  test([&]() -> Task<> {
    co_await add_hosts();
    proto::StoreMark hostile = mark_at(1'000'000);
    hostile.set_losses(std::numeric_limits<uint32_t>::max());
    co_await dispute("r9-h01", hostile);
    co_await dispute("r9-h02", mark_at(8000));
    co_await accept();
    EXPECT_FALSE(waits());
    co_await dispute("r9-h02", mark_with_one_more(9000));
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

// r9-h01 has been taken over, and says that the lost store had this one's hosts, or names none.
TEST_F(AcceptedStoreTest, OneHostsHugeRevisionDoesNotOutrankTheOthers) {
  test([&]() -> Task<> {
    co_await add_hosts();
    for (const uint32_t losses : {0, 1}) {
      proto::StoreMark hostile = mark_at(1'000'000'000), honest = mark_with_one_more(9000);
      hostile.set_hosts(losses == 0 ? ledger().hosts_digest() : 0);
      EXPECT_EQ(honest.losses(), losses);
      co_await dispute("r9-h01", hostile);
      co_await dispute("r9-h02", honest);
      co_await accept();
      EXPECT_TRUE(waits()) << losses;
      co_await accept(/*no_hosts_missing=*/true);
      EXPECT_FALSE(waits()) << losses;
    }
  });
}

TEST_F(AcceptedStoreTest, OneHostsHugeRevisionDoesNotEndTheWait) {
  test([&]() -> Task<> {
    co_await add_hosts();
    const proto::StoreMark hostile = mark_at(1'000'000'000);
    co_await dispute("r9-h02", mark_with_one_more(9000));
    co_await accept();
    co_await dispute("r9-h01", hostile);
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

// r9-h03 has been off since before the set of hosts last changed.
TEST_F(AcceptedStoreTest, TwoHostsOutrankAnOlderMark) {
  test([&]() -> Task<> {
    co_await add_hosts();
    co_await dispute("r9-h01", mark_at(9000));
    co_await dispute("r9-h02", mark_at(9001));
    const proto::StoreMark older = mark_with_one_more(8000);
    for (int acceptance = 0; acceptance < 3; ++acceptance) {  // the later ones have only its mark
      co_await dispute("r9-h03", older);
      co_await accept();
      EXPECT_FALSE(waits()) << acceptance;
    }
  });
}

// The first try got as far as r9-h01, so only the host with the older mark still disputes.
TEST_F(AcceptedStoreTest, AnAcceptanceThatWasInterruptedKeepsTheLatestMark) {
  test([&]() -> Task<> {
    co_await add_hosts();
    const proto::StoreMark older = mark_at(8000);
    co_await dispute("r9-h01", mark_with_one_more(9000));
    co_await accept();
    co_await dispute("r9-h02", older);
    co_await accept();
    EXPECT_TRUE(waits());
  });
}

TEST_F(AcceptedStoreTest, ALostGuestIsNotListedAsRunningWhileTheStoreIsDisputed) {
  test([&]() -> Task<> {
    co_await add_hosts();
    for (const auto* host : {"r9-h01", "r9-h02"}) co_await dispute(host, mark_at(9000));
    co_await go_away("r1-h02");
    co_await confirm_off("r1-h02");
    co_await eventually([&] { return events("down") == 4; });
    const api::VmList list = guest_api().list_vms();
    EXPECT_EQ(std::ranges::count(list.vms(), "stopped", &api::Vm::state), 4);
    EXPECT_THAT(std::ranges::find(list.vms(), "r1-h02-g01", &api::Vm::name)->last_error(),
                testing::HasSubstr("a store that the hosts trust"));
    EXPECT_EQ(events("rebooted"), 0);
  });
}

TEST_F(AcceptedStoreTest, TheMovesOfDomainsInABackupAreDroppedWithoutAVerdict) {
  test([&]() -> Task<> {
    co_await add_hosts();
    for (const auto* host : {"r2-h01", "r3-h01"}) co_await racks_->add_libvirt(host);
    racks_->start_domain("r3-h01", "web", 1, kGuest);
    racks_->hold_syncs = true;
    co_await start(request("r3", "r2"));
    co_await eventually([&] { return !coordinator().records().uncommitted().empty(); });
    racks_->hold_orders = true;
    co_await dispute("r9-h01", mark_at(9000));
    co_await accept();
    EXPECT_EQ(ledger().guests.find("web"), nullptr);
    for (const auto& [name, move] : ledger().moves.all()) EXPECT_FALSE(move.record.has_domain());
  });
}

}  // namespace
}  // namespace gangway::control

// No write continues an old era in a store that has gone back.
#include "ledger/server/lineage.h"

#include "support/store_cluster.h"

namespace gangway::ledger {
namespace {

class LineageTest : public testing::Test {
 protected:
  Lineage& connect() { return StoreCluster::forever<Lineage>(cluster_.connect(0)); }
  static Task<> write(Lineage& lineage, std::string key) {
    const etcd::Transaction transaction{.writes = {{key, "written"}}};
    while (co_await try_await(lineage.transact(transaction))) continue;
  }
  Task<> go_back() {
    cluster_.cut_power(0);
    cluster_.wait_until_disk_is_unused(0);
    cluster_.put_back_old_disk(0);
    cluster_.start(0);
    co_await cluster_.healthy(1);
  }

  StoreCluster cluster_{1};
};

TEST_F(LineageTest, AWriteDoesNotLandInAStoreThatLacksWhatItsWriterHasSeen) {
  run([&]() -> Task<> {
    co_await cluster_.healthy(1);
    Lineage& lineage = connect();
    co_await write(lineage, "/first");
    cluster_.back_up(0);
    co_await write(lineage, "/lost");
    co_await go_back();
    const etcd::Transaction late{.writes = {{"/late", "written"}}};
    EXPECT_TRUE(co_await try_await(lineage.transact(late)));
    EXPECT_EQ(co_await cluster_.get("/late"), "");
  });
}

TEST_F(LineageTest, AControlHostThatWasBehindDoesNotHideAStoresAge) {
  run([&]() -> Task<> {
    co_await cluster_.healthy(1);
    Lineage &ahead = connect(), &behind = connect();
    co_await write(ahead, "/first");
    co_await write(behind, "/first");
    cluster_.back_up(0);
    co_await write(ahead, "/lost");
    const proto::StoreMark mark = ahead.latest();
    co_await go_back();
    co_await sleep(2s);  // the least time that a restore takes
    while (behind.latest().revision() <= mark.revision()) co_await write(behind, "/pulse");
    EXPECT_FALSE(behind.has_seen(mark));
  });
}

TEST_F(LineageTest, NeitherAnOutageNorAnotherWriterIsTakenForAnotherStore) {
  run([&]() -> Task<> {
    co_await cluster_.healthy(1);
    Lineage& lineage = connect();
    co_await write(lineage, "/first");
    const proto::StoreMark mark = lineage.latest();
    const uint64_t own_era = lineage.own_era();
    co_await cluster_.put("/foreign", "");
    co_await sleep(2s);
    co_await write(lineage, "/second");
    EXPECT_EQ(co_await cluster_.get("/second"), "written");
    EXPECT_EQ(lineage.own_era(), own_era);
    EXPECT_TRUE(lineage.has_seen(mark));
  });
}

}  // namespace
}  // namespace gangway::ledger

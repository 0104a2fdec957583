#include <fcntl.h>

#include <random>

#include "etcd/eras.h"
#include "etcd/gateway.h"
#include "etcd/supervisor/history.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<std::string> identity_of(StoreCluster& cluster, int member) {
  const std::string name = StoreCluster::name(member);
  Gateway gateway(cluster.credentials(member), name, cluster.members().at(name));
  const Json status = co_await gateway.call("/v3/maintenance/status", "{}", now() + 60s);
  co_return status["header"]["member_id"];
}

Task<> expect_no_answer(StoreCluster& cluster) {
  const auto read = [&]() -> Task<> {
    ADD_FAILURE() << "read " << co_await cluster.get("key", 4s);
  };
  co_await try_await(read());
}

TEST(Supervisor, KeepsItsIdentityOnlyWhileItsDiskIsKnownToBeCurrent) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    const int member = co_await cluster.healthy(3);
    const std::string first = co_await identity_of(cluster, member);
    cluster.back_up(member);
    co_await cluster.put("key", "new");

    cluster.kill(member);
    cluster.start(member);
    co_await cluster.healthy(3);
    EXPECT_EQ(co_await identity_of(cluster, member), first);

    cluster.kill(member);
    cluster.put_back_old_disk(member);  // even within one boot
    cluster.start(member);
    co_await cluster.healthy(3);
    const std::string second = co_await identity_of(cluster, member);
    EXPECT_NE(second, first);

    cluster.cut_power(member);
    cluster.start(member);
    co_await cluster.healthy(3);
    EXPECT_NE(co_await identity_of(cluster, member), second);
    EXPECT_EQ(co_await cluster.get("key"), "new");
  });
}

TEST(Supervisor, NotesARestartOnlyIfAllMembersWereDownTogether) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.etcd().transact(era_after({std::string(kHistoryKey)}, /*era=*/1), 60s);
    cluster.cut_power(0);
    cluster.start(0);
    co_await cluster.healthy(3);
    EXPECT_EQ(co_await cluster.get(std::string(kRestartedKey)), "");

    for (int member = 0; member < 3; ++member) cluster.cut_power(member);
    for (int member = 0; member < 3; ++member) cluster.start(member);
    const Time deadline = now() + 120s;
    while ((co_await cluster.get(std::string(kRestartedKey))).empty() && now() < deadline)
      co_await sleep(20ms);
    EXPECT_NE(co_await cluster.get(std::string(kRestartedKey)), "");
  });
}

TEST(Supervisor, MakesRoomInAStoreThatHasReachedItsQuota) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    const int leader = co_await cluster.healthy(3);
    for (int i = 0; i < 20; ++i) co_await cluster.put("key", std::string(500'000, 'a' + i));
    co_await cluster.put("key", "kept");
    const Json alarm{{"action", "ACTIVATE"},
                     {"alarm", "NOSPACE"},
                     {"memberID", co_await identity_of(cluster, leader)}};
    co_await cluster.etcd().call("/v3/maintenance/alarm", alarm.dump(), 60s);

    const Time deadline = now() + 120s;
    while (co_await try_await(cluster.etcd().transact({.writes = {{"other", "new"}}})) &&
           now() < deadline)
      co_await sleep(100ms);
    EXPECT_EQ(co_await cluster.get("other"), "new");
    EXPECT_EQ(co_await cluster.get("key"), "kept");
    uint64_t smallest = UINT64_MAX;
    for (const auto& [name, address] : cluster.members()) {
      Gateway member(cluster.credentials(0), name, address);
      const Json status = co_await member.call("/v3/maintenance/status", "{}", now() + 60s);
      smallest = std::min(smallest, number_in(status, "dbSize"));
    }
    EXPECT_LT(smallest, 5'000'000);
  });
}

// As `rsync --inplace` does: only the file that differs is written, and gets its old time back.
TEST(Supervisor, DoesNotVoteWithFilesThatWerePutBackInPlace) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    const std::string first = co_await identity_of(cluster, 0);
    cluster.kill(0);
    const Path segment =
        cluster.disk(0) / "store/etcd/member/wal/0000000000000000-0000000000000000.wal";
    last_write_time(segment, last_write_time(segment) - 1min);
    cluster.start(0);
    co_await cluster.healthy(3);
    EXPECT_NE(co_await identity_of(cluster, 0), first);
  });
}

TEST(Supervisor, ReplacesADamagedDatabase) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    const std::string first = co_await identity_of(cluster, 0);
    const std::string value = "a value that is nowhere else";
    // A slow request is sent twice, and a late copy must not write a sound record over this one.
    co_await cluster.etcd().transact({.expect = {{"key", 0}}, .writes = {{"key", value}}}, 60s);
    const Path database = cluster.disk(0) / "store/etcd/member/snap/db";
    // etcd writes its database a while later, and may move a record whenever it does.
    while (read_file(database).find(value) == std::string::npos) co_await sleep(20ms);
    co_await cluster.put("later", "so that the first has been committed");
    while (read_file(database).find("has been committed") == std::string::npos)
      co_await sleep(20ms);
    cluster.kill(0);
    const std::string content = read_file(database);
    for (size_t at = 0; (at = content.find(value, at)) != std::string::npos; ++at) {
      File::open(database, O_WRONLY).write_at(at, as_bytes(std::string_view("A")));
    }
    cluster.start(0);
    const Time deadline = now() + 120s;
    for (std::string identity = first; identity == first && now() < deadline;) {
      co_await sleep(100ms);
      co_await try_await(identity_of(cluster, 0), identity);
    }
    co_await cluster.healthy(3);
    EXPECT_NE(co_await identity_of(cluster, 0), first);
  });
}

// The sequence in which bare etcd silently loses a write: only `forgetful` and `witness` have it,
// and `forgetful` comes back without it while `witness` is unreachable.
class LostWrite : public testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(LostWrite, NobodyVotesUntilEveryLogHasBeenCompared) {
  const auto [forgetful, wiped] = GetParam();
  const int witness = (forgetful + 1) % 3;
  const int laggard = (forgetful + 2) % 3;
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "old");
    cluster.back_up(forgetful);
    cluster.kill(laggard);
    co_await cluster.put("key", "new");
    cluster.cut_power(witness);
    cluster.wipe(forgetful);
    if (!wiped) cluster.put_back_old_disk(forgetful);

    cluster.start(forgetful);
    cluster.start(laggard);
    co_await expect_no_answer(cluster);
    cluster.start(witness);
    EXPECT_EQ(co_await cluster.get("key"), "new");
    co_await cluster.healthy(3);
  });
}
INSTANTIATE_TEST_SUITE_P(Supervisor, LostWrite,
                         testing::Combine(testing::Range(0, 3), testing::Bool()));

class AnySize : public testing::TestWithParam<int> {};

TEST_P(AnySize, SurvivesAnOldDiskThenPowerLossOfAMajorityThenOfAll) {
  const int size = GetParam();
  StoreCluster cluster(size);
  run([&]() -> Task<> {
    const int leader = co_await cluster.healthy(size);
    cluster.back_up(leader);
    co_await cluster.put("key", "first");
    cluster.cut_power(leader);
    cluster.put_back_old_disk(leader);
    cluster.start(leader);
    std::string expected = "first";
    for (const int struck : {size / 2 + 1, size}) {
      co_await cluster.healthy(size);
      EXPECT_EQ(co_await cluster.get("key"), expected);
      co_await cluster.put("key", expected += "+");
      for (int i = 1; i <= struck; ++i) cluster.cut_power((leader + i) % size);
      for (int i = 1; i <= struck; ++i) cluster.start((leader + i) % size);
    }
    EXPECT_EQ(co_await cluster.get("key"), expected);
    co_await cluster.healthy(size);
  });
}
INSTANTIATE_TEST_SUITE_P(Supervisor, AnySize, testing::Values(3, 5));

TEST(Supervisor, WaitsForAnAdministratorWhenAMemberStaysAway) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    cluster.wipe(0);
    co_await cluster.put("key", "kept");
    cluster.cut_power(1);
    cluster.start(1);
    co_await expect_no_answer(cluster);
    for (const int member : {1, 2}) cluster.kill(member), cluster.start(member, "c0");
    EXPECT_EQ(co_await cluster.get("key"), "kept");
    cluster.start(0);
    co_await cluster.healthy(3);
  });
}

TEST(Supervisor, WaitsForAnAdministratorWhenAMajorityOfDisksIsGone) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "kept");
    co_await cluster.connect(2).transact({}, 60s);
    for (const int member : {0, 1}) cluster.wipe(member);
    for (const int member : {0, 1}) cluster.start(member);
    co_await expect_no_answer(cluster);
    for (const int member : {0, 1, 2}) cluster.kill(member), cluster.start(member, "c0,c1");
    EXPECT_EQ(co_await cluster.get("key"), "kept");
    co_await cluster.healthy(3);
  });
}

// etcd would drop the last entry, since the survivor has not noted yet that it was committed.
TEST(Supervisor, ALastVoterThatStartsAloneKeepsItsLastWrite) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    cluster.cut_power(1);
    co_await cluster.put("key", "kept");
    cluster.cut_power(0);
    cluster.wipe(2);
    replace_file(cluster.disk(1) / "store/etcd/learner", "");
    for (const int member : {0, 1}) cluster.start(member, "c2");
    EXPECT_EQ(co_await cluster.get("key", 120s), "kept");
    cluster.start(2);
    co_await cluster.healthy(3);
  });
}

TEST(Supervisor, FreesATurnThatALateRequestTookInItsName) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    const std::string turn = "/gangway/store/rejoining";
    co_await cluster.put(turn, "c0");
    cluster.cut_power(1);
    std::filesystem::remove(cluster.disk(1) / "store/current");
    cluster.start(1);
    co_await cluster.healthy(3);
  });
}

// As a ledger does when it first uses a store. Returns once every member has saved that.
Task<> name_store(StoreCluster& cluster, uint64_t id) {
  proto::HistoryRecord history;
  history.set_store(id);
  co_await cluster.healthy(3);
  co_await cluster.put(std::string(kHistoryKey), history.SerializeAsString());
  for (const int member : {0, 1, 2}) {
    const Path file = cluster.disk(member) / "store" / "etcd" / "history";
    while (!exists(file) || file_size(file) == 0) co_await sleep(20ms);
  }
}

// A snapshot of the whole disk keeps the inodes and the times. So it shows only in the contents of
// the supervisor's own files, and those are what is put back here.
TEST(Supervisor, DoesNotVoteWithADiskThatWasRolledBackWithinOneBoot) {
  StoreCluster cluster(3);
  const auto take_snapshot = [&] {
    std::map<Path, std::string> files;
    for (const char* name : {"history", "seal"}) {
      const Path path = cluster.disk(0) / "store/etcd" / name;
      if (exists(path)) files[path] = read_file(path);
    }
    return files;
  };
  run([&]() -> Task<> {
    co_await name_store(cluster, 1);
    // A supervisor looks for its run directory only as it starts.
    cluster.kill(0);
    cluster.wait_until_disk_is_unused(0);
    create_directory(Path(cluster.disk(0).string() + ".run"));
    cluster.start(0);
    co_await cluster.healthy(3);
    for (const bool is_taken_while_it_runs : {true, false}) {
      const std::string identity = co_await identity_of(cluster, 0);
      while (!exists(cluster.disk(0) / "store/etcd/history")) co_await sleep(20ms);
      cluster.kill(0);
      cluster.wait_until_disk_is_unused(0);
      auto snapshot = take_snapshot();
      cluster.start(0);
      co_await cluster.healthy(3);
      EXPECT_EQ(co_await identity_of(cluster, 0), identity);

      if (is_taken_while_it_runs) snapshot = take_snapshot();
      co_await cluster.put("key", "new");
      cluster.kill(0);
      cluster.wait_until_disk_is_unused(0);
      for (const auto& [path, content] : snapshot) replace_file(path, content);
      cluster.start(0);
      co_await cluster.healthy(3);
      EXPECT_NE(co_await identity_of(cluster, 0), identity);
    }
  });
}

TEST(Supervisor, KeepsTheRealDisksThatReturnOneByOneToAStoreFoundedByAccident) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await name_store(cluster, 1);
    co_await cluster.put("key", "real");
    for (const int member : {0, 1, 2}) cluster.cut_power(member);
    for (const int member : {0, 1, 2}) cluster.back_up(member), cluster.wipe(member);
    for (const int member : {0, 1, 2}) cluster.start(member);
    co_await name_store(cluster, 2);

    for (const int member : {0, 1, 2}) {
      cluster.cut_power(member);
      cluster.put_back_old_disk(member);
      cluster.start(member);
      if (member == 0) co_await sleep(3s);  // in which it would have rejoined
      if (member == 1) co_await expect_no_answer(cluster);
    }
    EXPECT_EQ(co_await cluster.get("key"), "real");
  });
}

TEST(Supervisor, StartsNoDiskBesideAStoreThatWasFoundedWhileItWasAwayWithinOneBoot) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await name_store(cluster, 1);
    co_await cluster.put("key", "real");
    for (const int member : {0, 1, 2}) cluster.kill(member);
    for (const int member : {0, 1, 2}) cluster.unplug_disk(member), cluster.start(member);
    co_await name_store(cluster, 2);
    // The accidental store's log is the longer one, so Raft would prefer it.
    for (int i = 0; i < 50; ++i) co_await cluster.put("key", "accidental");

    for (const int member : {0, 1, 2}) {
      cluster.kill(member);
      cluster.put_back_old_disk(member);
      cluster.start(member);
      if (member == 0) co_await sleep(3s);  // in which it would have followed the others
      if (member == 1) co_await expect_no_answer(cluster);
    }
    EXPECT_EQ(co_await cluster.get("key"), "real");
  });
}

// Power cuts at any moment of founding, rejoining and reviving, under a stream of writes.
TEST(Supervisor, LosesNothingToPowerCutsAtRandomMoments) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    bool striking = true;
    int acknowledged = 0;
    TaskGroup writer;
    writer.start([&]() -> Task<> {
      while (striking) {
        co_await cluster.put(std::to_string(acknowledged), "here");
        ++acknowledged;
      }
    });
    std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
    for (int strike = 0; strike < 20; ++strike) {
      co_await sleep(random() % 1500 * 1ms);
      const unsigned struck = 1 + random() % 7;
      for (int i = 0; i < 3; ++i)
        if (struck >> i & 1) cluster.cut_power(i);
      for (int i = 0; i < 3; ++i)
        if (struck >> i & 1) cluster.start(i);
    }
    striking = false;
    co_await writer.join();
    co_await cluster.healthy(3);
    std::set<std::string> keys;
    co_await cluster.etcd().read_all([&](std::vector<Entry> page) {
      for (const Entry& entry : page) keys.insert(entry.key);
    });
    for (int i = 0; i < acknowledged; ++i) EXPECT_TRUE(keys.contains(std::to_string(i))) << i;
  });
}

}  // namespace
}  // namespace gangway::etcd

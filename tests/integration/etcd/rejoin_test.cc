// Rejoining, in stores that are larger than those of the other tests.
#include "etcd/gateway.h"
#include "etcd/supervisor/member.h"
#include "support/read_only.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<Json> members_of(StoreCluster& cluster) {
  co_await cluster.etcd().transact({}, 60s);
  co_return (co_await cluster.etcd().call("/v3/cluster/member/list", "{}", 60s)).at("members");
}

Task<Json> seat_of(StoreCluster& cluster, int member) {
  const std::string url = peer_url(cluster.members().at(StoreCluster::name(member)));
  for (const Json& each : co_await members_of(cluster)) {
    if (each.at("peerURLs") == Json::array({url})) co_return each;
  }
  co_return Json();
}

Task<> reboot(StoreCluster& cluster, int member) {
  cluster.cut_power(member);
  std::filesystem::remove(cluster.disk(member) / "store/current");  // which healthy() looks for
  cluster.start(member);
  co_return;
}

// Takes a supervisor's steps in its name. An answer may be lost, so it goes by the list.
Task<> die_as_a_learner(StoreCluster& cluster, int member) {
  const std::string name = StoreCluster::name(member);
  const Json urls = Json::array({peer_url(cluster.members().at(name))});
  cluster.cut_power(member);
  std::filesystem::remove(cluster.disk(member) / "store/current");
  co_await cluster.put("/gangway/store/rejoining", name);
  for (;; co_await sleep(100ms)) {
    Json entry = co_await seat_of(cluster, member);
    if (!entry.is_null() && entry.value("isLearner", false)) co_return;
    const Json request =
        entry.is_null() ? Json{{"peerURLs", urls}, {"isLearner", true}} : Json{{"ID", entry["ID"]}};
    const std::string path = entry.is_null() ? "add" : "remove";
    co_await try_await(cluster.etcd().call("/v3/cluster/member/" + path, request.dump()));
  }
}

TEST(Supervisor, AMemberThatDiedWhileRejoiningDoesNotBlockTheOthers) {
  StoreCluster cluster(5);
  run([&]() -> Task<> {
    co_await cluster.healthy(5);
    co_await cluster.put("key", "kept");
    co_await die_as_a_learner(cluster, 4);
    co_await reboot(cluster, 0);
    co_await cluster.healthy(4);

    // With fewer voters, two disks could be all that have a write.
    EXPECT_EQ((co_await members_of(cluster)).size(), 5);
    for (const int member : {1, 2, 3}) co_await reboot(cluster, member);
    cluster.start(4);
    co_await cluster.healthy(5);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

// Its own log is still that of a voter, whose id the others have removed.
TEST(Supervisor, AMemberIsAbandonedWhileAnotherHasGivenUpItsSeat) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await die_as_a_learner(cluster, 1);
    co_await cluster.put("key", "kept");
    cluster.wipe(0);
    cluster.kill(2);
    for (const int member : {1, 2}) cluster.start(member, "c0");
    EXPECT_EQ(co_await cluster.get("key", 120s), "kept");
    cluster.start(0);
    co_await cluster.healthy(3);
  });
}

TEST(Supervisor, AMemberWhoseDiskHasTurnedReadOnlyDoesNotBlockTheOthers) {
  StoreCluster cluster(5);
  run([&]() -> Task<> {
    co_await cluster.healthy(5);
    co_await die_as_a_learner(cluster, 4);
  });
  const ReadOnly disk(cluster.disk(4) / "store");
  if (!disk.is_set()) GTEST_SKIP() << "it needs root, and a file system with chattr +i";
  run([&]() -> Task<> {
    cluster.start(4);
    co_await reboot(cluster, 0);
    co_await cluster.healthy(4);
  });
}

// Its seat has no name, and an address that nobody knows any more.
TEST(Supervisor, AMemberThatDiedWhileRejoiningIsReplacedAtAnotherAddress) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "kept");
    co_await die_as_a_learner(cluster, 2);
    cluster.replace_machine(2);
    for (const int member : {0, 1}) cluster.kill(member);
    for (const int member : {0, 1, 2}) cluster.start(member);
    co_await cluster.healthy(3);
    EXPECT_EQ((co_await members_of(cluster)).size(), 3);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

Task<size_t> voters_of(StoreCluster& cluster) {
  const Json members = co_await members_of(cluster);
  co_return std::ranges::count_if(members, [](auto& each) { return !each.contains("isLearner"); });
}

// It was paused or cut off just as it asked. With three voters, two disks would do for a write.
TEST(Supervisor, ALateRequestOfAMemberThatHasLostItsTurnCostsNoVoter) {
  StoreCluster cluster(5);
  run([&]() -> Task<> {
    co_await cluster.healthy(5);
    const Json seat = co_await seat_of(cluster, 4);
    const Json late = {{"ID", seat.at("ID")}};
    cluster.cut_power(4);
    std::filesystem::remove(cluster.disk(4) / "store/current");
    co_await cluster.put("/gangway/store/rejoining", "c4");
    co_await reboot(cluster, 0);
    co_await cluster.healthy(4);

    co_await try_await(cluster.etcd().call("/v3/cluster/member/remove", late.dump()));
    EXPECT_EQ(co_await voters_of(cluster), 5);
    cluster.start(4);
    co_await cluster.healthy(5);
  });
}

// Its etcd started only after it had lost its turn, and took the voter's seat that it was given.
TEST(Supervisor, AMemberThatVotesUnderAnotherIdThanItsLearnersKeepsItsWrites) {
  StoreCluster cluster(5);
  run([&]() -> Task<> {
    co_await cluster.healthy(5);
    const uint64_t id = number_in(co_await seat_of(cluster, 4), "ID");
    for (const int member : {2, 3}) cluster.cut_power(member);
    co_await cluster.put("key", "kept");
    cluster.cut_power(4);
    for (const int member : {0, 1}) cluster.wipe(member);

    StoreDirectory files(cluster.disk(4) / "store", {}, "");
    files.note_learner(id);
    EXPECT_TRUE(files.has_no_vote());
    files.note_learner(id + 1);
    for (const int member : {0, 1, 2, 3, 4}) co_await reboot(cluster, member);
    EXPECT_EQ(co_await cluster.get("key", 120s), "kept");
  });
}

// After that many entries, etcd shortens its log, and sends a new member its database.
TEST(Supervisor, MembersThatRejoinedFromASnapshotRestartTheStore) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await for_each_index(20'100, 100, [&](size_t i) {
      return cluster.put(std::to_string(i % 1000), std::string(1000, 'x'));
    });
    for (const int member : {0, 1}) {
      co_await reboot(cluster, member);
      co_await cluster.healthy(3);
    }
    cluster.wipe(2);
    co_await cluster.put("key", "kept");
    for (const int member : {0, 1, 2}) co_await reboot(cluster, member);
    EXPECT_EQ(co_await cluster.get("key", 120s), "kept");
    co_await cluster.healthy(3);

    cluster.cut_power(1);
    co_await cluster.put("key", "last");
    cluster.cut_power(0);
    cluster.wipe(2);
    replace_file(cluster.disk(1) / "store/etcd/learner", "");
    for (const int member : {0, 1}) cluster.start(member, "c2");
    EXPECT_EQ(co_await cluster.get("key", 120s), "last");
    cluster.start(2);
    co_await cluster.healthy(3);
  });
}

}  // namespace
}  // namespace gangway::etcd

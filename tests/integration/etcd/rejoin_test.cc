// Rejoining, in stores that are larger than those of the other tests.
#include "etcd/gateway.h"
#include "etcd/supervisor/member.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<Json> members_of(StoreCluster& cluster) {
  co_await cluster.etcd().transact({}, 60s);
  co_return (co_await cluster.etcd().call("/v3/cluster/member/list", "{}", 60s)).at("members");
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
    Json entry;
    for (const Json& each : co_await members_of(cluster)) {
      if (each.at("peerURLs") == urls) entry = each;
    }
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

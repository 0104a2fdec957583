// Cases in which no recovery may begin. Members that it halts cannot start again without all
// others.
#include "etcd/supervisor/quorum_recovery.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

// This network does not listen, so nothing closes its connections. Nor has anybody else its list.
TEST(Supervisor, ARevokedMemberDoesNotCountWhileItsConnectionLasts) {
  StoreCluster cluster(1);
  net::TlsFiles files = cluster.credentials({"asker", net::Identity::Role::kControl}).files();
  const Path certs = files.authority.parent_path(), copy = certs.string() + ".copy";
  std::filesystem::copy(certs, copy);
  const ca::Authority authority(copy);
  files.revoked = authority.revocation_list();
  auto& credentials = StoreCluster::forever<net::Credentials>(files);
  auto& network = StoreCluster::forever<net::Network>(credentials, cluster.address(22000), 60s);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    EXPECT_EQ((co_await poll_peers(network, cluster.members())).size(), 1);
    authority.revoke("c0");
    while (!credentials.is_revoked(cluster.credentials(0).identity())) co_await sleep(100ms);
    EXPECT_EQ((co_await poll_peers(network, cluster.members())).size(), 0);
  });
}

// As with a disk that has turned read-only.
TEST(Supervisor, TwoMembersServeAgainBesideOneThatCannotBeHalted) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "kept");
    cluster.kill(1);
    cluster.cut_power(2);
    create_directory(cluster.disk(2) / "store/etcd/learner");  // which it cannot read
    cluster.start(2);
    co_await sleep(7s);  // an outage that is longer than the time for an election
    cluster.start(1);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

// As after an --abandon, etcd has fewer voters here than store.members has names.
TEST(Supervisor, AStoreOfOneStartsAgainBesideTwoNewMembers) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    for (const int member : {0, 1, 2}) cluster.kill(member);
    for (const int member : {0, 1, 2}) cluster.wait_until_disk_is_unused(member);
    for (const int member : {0, 1, 2}) cluster.wipe(member);
    cluster.start(0, "", {*cluster.members().begin()});
    co_await cluster.healthy(1);
    co_await cluster.put("key", "kept");
    cluster.kill(0);

    for (const int member : {1, 2}) cluster.start(member);
    auto& network =
        StoreCluster::forever<net::Network>(cluster.credentials(0), cluster.address(22000), 60s);
    while ((co_await poll_peers(network, cluster.members())).size() < 2) co_await sleep(20ms);
    cluster.start(0);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
    co_await cluster.healthy(3);
  });
}

}  // namespace
}  // namespace gangway::etcd

// Control hosts that are removed for good, and the even number of voters that they leave.
#include "etcd/supervisor/removal.h"

#include "etcd/supervisor/quorum_recovery.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

// The first steps of docs/store.md. Returns the members that are left.
Task<Members> unlist(StoreCluster& cluster, int gone) {
  Members left = cluster.members();
  left.erase(StoreCluster::name(gone));
  for (int member = 0; member <= std::ssize(left); ++member) {
    if (member == gone) continue;
    cluster.kill(member);
    cluster.start(member, "", left);
    co_await cluster.healthy(left.size() + 1);
  }
  co_return left;
}

Task<> remove(StoreCluster& cluster, int gone, Members left) {
  const int host = gone == 0 ? 1 : 0;
  co_await StoreCluster::forever<Removal>(
      SupervisorSettings{.name = StoreCluster::name(host),
                         .members = std::move(left),
                         .tls = cluster.credentials(host).files(),
                         .failure_timeout = 60s})
      .remove(StoreCluster::name(gone));
}

Task<size_t> seats_of(StoreCluster& cluster, int asker = 0) {
  Client& etcd = cluster.connect(asker);
  co_await etcd.transact({}, 120s);
  co_return (co_await etcd.call("/v3/cluster/member/list", "{}", 60s)).at("members").size();
}

// The last member is switched off and removed.
Task<Members> shrink(StoreCluster& cluster) {
  const int gone = cluster.members().size() - 1;
  co_await cluster.healthy(gone + 1);
  const Members left = co_await unlist(cluster, gone);
  cluster.wipe(gone);
  co_await remove(cluster, gone, left);
  co_await cluster.put("key", "kept");
  co_return left;
}

TEST(Supervisor, AMemberThatRunsIsRemovedOnlyOnceItIsRevoked) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    const int gone = co_await cluster.healthy(3);
    const Members left = co_await unlist(cluster, gone);
    const auto refusal = co_await try_await(remove(cluster, gone, left));
    EXPECT_THAT(refusal.value().what(), testing::HasSubstr("still accepts the certificate"));
    EXPECT_EQ(co_await seats_of(cluster), 3);

    cluster.authority().revoke(StoreCluster::name(gone));
    // A supervisor looks at the list once a second.
    for (const Time end = now() + 60s;
         now() < end && co_await try_await(remove(cluster, gone, left));)
      co_await sleep(100ms);
    cluster.kill(gone);
    EXPECT_EQ(co_await seats_of(cluster, (gone + 1) % 3), 2);
  });
}

TEST(Supervisor, ARemovedMemberRejoinsOnlyOnceTheOthersListIt) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await shrink(cluster);
    cluster.start(2);
    co_await sleep(3s);
    EXPECT_EQ(co_await seats_of(cluster), 2);
    for (const int member : {0, 1}) {
      cluster.kill(member);
      cluster.start(member);
    }
    co_await cluster.healthy(3);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

// That member cannot rejoin while the store has a seat that it does not know.
TEST(Supervisor, ARemovalDoesNotWaitForAMemberThatHasRebooted) {
  StoreCluster cluster(5);
  run([&]() -> Task<> {
    co_await cluster.healthy(5);
    const Members left = co_await unlist(cluster, 4);
    cluster.wipe(4);
    cluster.cut_power(3);
    std::filesystem::remove(cluster.disk(3) / "store/current");  // which healthy() looks for
    cluster.start(3, "", left);
    auto& network =
        StoreCluster::forever<net::Network>(cluster.credentials(0), cluster.address(22000), 60s);
    while ((co_await poll_peers(network, left)).size() < 4) co_await sleep(20ms);
    co_await remove(cluster, 4, left);
    co_await cluster.healthy(4);
    EXPECT_EQ(co_await seats_of(cluster), 4);
  });
}

// As that of a member which died as it rejoined.
TEST(Supervisor, ASeatWithoutANameIsRemovedWithItsHost) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    const nlohmann::json seat{{"peerURLs", {"https://" + cluster.address(20011)}},
                              {"isLearner", true}};
    while (co_await seats_of(cluster) < 2)
      co_await try_await(cluster.etcd().call("/v3/cluster/member/add", seat.dump()));
    co_await remove(cluster, 1, cluster.members());
    EXPECT_EQ(co_await seats_of(cluster), 1);
  });
}

TEST(Supervisor, TwoVotersOutliveARebootAndAnEmptyDisk) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    const Members left = co_await shrink(cluster);
    cluster.cut_power(0);
    cluster.start(0, "", left);
    EXPECT_EQ(co_await cluster.get("key", 180s), "kept");
    cluster.wipe(1);
    cluster.start(1, "", left);
    EXPECT_EQ(co_await cluster.get("key", 180s), "kept");
  });
}

// The first half is lost, and is later set up again.
void abandon_half(int size, const std::string& abandon) {
  StoreCluster cluster(size);
  run([&]() -> Task<> {
    const Members left = co_await shrink(cluster);
    for (int member = 0; member < size - 1; ++member)
      member < size / 2 ? cluster.wipe(member) : cluster.kill(member);
    for (int member = size / 2; member < size - 1; ++member) cluster.start(member, abandon, left);
    EXPECT_EQ(co_await cluster.get("key", 180s), "kept");
    for (int member = 0; member < size / 2; ++member) cluster.start(member, "", left);
    co_await cluster.healthy(size - 1);
    EXPECT_EQ(co_await seats_of(cluster), size - 1);
  });
}

TEST(Supervisor, OneOfTwoVotersIsAbandoned) { abandon_half(3, "c0"); }

TEST(Supervisor, TwoOfFourVotersAreAbandoned) { abandon_half(5, "c0,c1"); }

}  // namespace
}  // namespace gangway::etcd

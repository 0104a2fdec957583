// Members of the store whose certificates are revoked.
#include "etcd/gateway.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<std::string> identity_of(StoreCluster& cluster, int member) {
  const std::string name = StoreCluster::name(member);
  Gateway gateway(cluster.credentials(member), name, cluster.members().at(name));
  const Json status = co_await gateway.call("/v3/maintenance/status", "{}", now() + 60s);
  co_return status["header"]["member_id"];
}

Task<> await_members(StoreCluster& cluster, int asked, size_t count) {
  const std::string name = StoreCluster::name(asked);
  Gateway gateway(cluster.credentials(asked), name, cluster.members().at(name));
  for (const Time deadline = now() + 120s; now() < deadline; co_await sleep(100ms)) {
    Json list;
    co_await try_await(gateway.call("/v3/cluster/member/list", "{}", now() + 5s), list);
    if (list.contains("members") && list["members"].size() == count) co_return;
  }
  throw Error(Error::kFailed, "the store never had {} members", count);
}

TEST(Supervisor, RemovesARevokedMemberWhichRejoinsWithANewCertificate) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    const std::string first = co_await identity_of(cluster, 0);
    cluster.authority().revoke("c0");
    co_await await_members(cluster, 1, 2);
    co_await cluster.put("key", "new");

    cluster.credentials({"c0", net::Identity::Role::kControl});
    co_await await_members(cluster, 1, 3);
    co_await cluster.healthy(3);
    EXPECT_NE(co_await identity_of(cluster, 0), first);
    EXPECT_EQ(co_await cluster.get("key"), "new");
  });
}

// The members keep their identities, so none has been removed.
TEST(Supervisor, KeepsItsMembersThroughARotationAndWhileMostAreRevoked) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    const auto identities = [&]() -> Task<std::string> {
      std::string all;
      for (int i = 0; i < 3; ++i) all += co_await identity_of(cluster, i) + " ";
      co_return all;
    };
    const std::string before = co_await identities();
    const auto for_all = [&](std::vector<int> members, auto step) {
      for (int i = 0; i < 3; ++i) cluster.signal(i, SIGSTOP);  // so that none sees a part of it
      for (const int member : members) step(StoreCluster::name(member));
      for (int i = 0; i < 3; ++i) cluster.signal(i, SIGCONT);
    };
    const auto issue = [&](const std::string& name) {
      cluster.credentials({name, net::Identity::Role::kControl});
    };
    for_all({0, 1, 2}, [&](const std::string& name) {
      issue(name);
      cluster.authority().revoke(name, ca::Authority::Which::kSuperseded);
    });
    co_await sleep(5s);  // for harm to be done
    EXPECT_EQ(co_await identities(), before);

    for_all({0, 1}, [&](const std::string& name) { cluster.authority().revoke(name); });
    co_await sleep(5s);
    co_await await_members(cluster, 2, 3);
  });
}

}  // namespace
}  // namespace gangway::etcd

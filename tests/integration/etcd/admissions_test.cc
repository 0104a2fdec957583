// A member whose certificate is revoked is cut off, and keeps its seat.
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<bool> comes_to_fail(Client& etcd) {
  for (const Time end = now() + 60s; now() < end; co_await sleep(100ms)) {
    if (co_await try_await(etcd.transact({.writes = {{"probe", ""}}}, 2s))) co_return true;
  }
  co_return false;
}

Task<bool> come_to_shut_out(StoreCluster& cluster, std::vector<int> members) {
  const auto has_restarted = [&](int member) {
    return exists(cluster.disk(member) / "store/admitted.pem");
  };
  for (const Time end = now() + 60s; now() < end; co_await sleep(50ms)) {
    if (std::ranges::all_of(members, has_restarted)) co_return true;
  }
  co_return false;
}

// Whoever has that host reaches its own etcd, whatever the list says.
Client& client_of_last(StoreCluster& cluster) {
  const Members last{*cluster.members().rbegin()};
  return StoreCluster::forever<Client>(
      cluster.credentials({"local", net::Identity::Role::kControl}), last);
}

TEST(Supervisor, ARevokedMemberIsCutOffUntilItHasANewCertificate) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    Client &honest = cluster.connect(0), &thief = client_of_last(cluster);
    co_await thief.transact({.writes = {{"key", "before"}}}, 60s);
    cluster.authority().revoke("c2");
    const std::vector<int> others{0, 1};
    EXPECT_TRUE(co_await come_to_shut_out(cluster, others));

    // A supervisor that restarts, and no longer lists it, still knows it.
    Members left = cluster.members();
    left.erase("c2");
    cluster.kill(1);
    cluster.start(1, "", left);
    co_await honest.transact({.writes = {{"key", "after"}}}, 120s);
    EXPECT_TRUE(co_await try_await(thief.transact({.writes = {{"forged", ""}}}, 3s)));

    cluster.kill(1);
    cluster.start(1);
    cluster.credentials({"c2", net::Identity::Role::kControl});
    EXPECT_EQ((co_await thief.transact({.expect = {{"key", 0}}}, 120s)).found["key"].value,
              "after");
  });
}

// As after an upgrade from a release that kept no certificates.
TEST(Supervisor, ARevokedMemberThatIsUnlistedAndUnknownIsCutOff) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    Client &honest = cluster.connect(0), &thief = client_of_last(cluster);
    co_await thief.transact({.writes = {{"key", "before"}}}, 60s);
    const std::vector<int> others{0, 1};
    for (const int member : others) {
      cluster.kill(member);
      remove(cluster.disk(member) / "store/shown.pem");
    }
    cluster.authority().revoke("c2");
    Members left = cluster.members();
    left.erase("c2");
    for (const int member : others) cluster.start(member, "", left);
    EXPECT_TRUE(co_await come_to_shut_out(cluster, others));
    co_await honest.transact({.writes = {{"key", "after"}}}, 120s);
    EXPECT_TRUE(co_await try_await(thief.transact({.writes = {{"forged", ""}}}, 3s)));
  });
}

TEST(Supervisor, TheConnectionsOfASupersededCertificateEnd) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    net::TlsFiles stolen = cluster.credentials(0).files();
    for (Path* file : {&stolen.certificate, &stolen.key}) {
      const Path original = std::exchange(*file, file->native() + ".stolen");
      copy_file(original, *file);
    }
    Client& thief = StoreCluster::forever<Client>(StoreCluster::forever<net::Credentials>(stolen),
                                                  cluster.members());
    co_await thief.transact({}, 60s);
    for (const Time end = now() + 60s; now() < end && !exists(cluster.disk(0) / "store/shown.pem");)
      co_await thief.transact({}, 60s);
    cluster.credentials({"c0", net::Identity::Role::kControl});
    cluster.authority().revoke("c0", ca::Authority::Which::kSuperseded);
    EXPECT_TRUE(co_await comes_to_fail(thief));
    co_await cluster.put("key", "kept");
  });
}

TEST(Supervisor, AMemberWithANewCertificateTakesThePlaceOfARevokedOne) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "kept");
    cluster.wipe(2);  // so it shows nobody its certificate
    cluster.authority().revoke("c2");
    const std::vector<int> others{0, 1};
    EXPECT_TRUE(co_await come_to_shut_out(cluster, others));
    cluster.credentials({"c2", net::Identity::Role::kControl});
    cluster.start(2);
    co_await cluster.healthy(3);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

}  // namespace
}  // namespace gangway::etcd

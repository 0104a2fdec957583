// From the installed etcd to a newer release, whose directory tests/newer-etcd provides.
#include "etcd/gateway.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

class EtcdUpgrade : public testing::Test {
 protected:
  void SetUp() override {
    if (newer_ == nullptr) GTEST_SKIP() << "run tests/newer-etcd";
  }
  void TearDown() override { setenv("PATH", path_.c_str(), 1); }

  // For the supervisors that are started from now on.
  void install_newer() { setenv("PATH", fmt::format("{}:{}", newer_, path_).c_str(), 1); }

 private:
  const char* const newer_ = std::getenv("GANGWAY_NEWER_ETCD");
  const std::string path_ = std::getenv("PATH");
};

Task<std::string> version_of(StoreCluster& cluster, int member) {
  const std::string name = StoreCluster::name(member);
  Gateway gateway(cluster.credentials(member), name, cluster.members().at(name));
  co_return (co_await gateway.call("/v3/maintenance/status", "{}", now() + 60s))["version"];
}

Task<> cut_all_power(StoreCluster& cluster) {
  for (const int member : {0, 1, 2}) cluster.cut_power(member);
  for (const int member : {0, 1, 2}) cluster.start(member);
  co_await cluster.healthy(3);
}

TEST_F(EtcdUpgrade, MembersAreUpgradedInTurnWithOrWithoutAReboot) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    const std::string old = co_await version_of(cluster, 0);
    install_newer();
    for (const int member : {0, 1, 2}) {
      member == 1 ? cluster.kill(member) : cluster.cut_power(member);
      co_await cluster.put(StoreCluster::name(member), "was away");
      cluster.start(member);
      co_await cluster.healthy(3);
      EXPECT_NE(co_await version_of(cluster, member), old);
    }
    co_await cut_all_power(cluster);
    for (const char* key : {"c0", "c1", "c2"}) EXPECT_EQ(co_await cluster.get(key), "was away");
  });
}

TEST_F(EtcdUpgrade, AllMembersReturnUpgradedAndOneHasAnOldDisk) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    cluster.back_up(0);
    co_await cluster.put("key", "kept");
    cluster.kill(0);
    cluster.put_back_old_disk(0);
    install_newer();
    co_await cut_all_power(cluster);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

}  // namespace
}  // namespace gangway::etcd

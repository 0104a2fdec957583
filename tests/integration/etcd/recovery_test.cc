// Cases in which the supervisors must start no store, though a majority of the members could run.
#include "etcd/supervisor/database.h"
#include "etcd/supervisor/history.h"
#include "etcd/supervisor/member.h"
#include "support/scratch.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<> expect_no_answer(StoreCluster& cluster) {
  const auto read = [&]() -> Task<> {
    ADD_FAILURE() << "read " << co_await cluster.get("key", 8s);
  };
  co_await try_await(read());
}

TEST(Supervisor, AnEtcdThatKeepsDyingDoesNotLetAnOldDiskUndoAWrite) {
  const Scratch scratch;
  const Path deaths = scratch.write("deaths", "");
  const std::string path = std::getenv("PATH");
  const std::string dying_etcd =
      fmt::format("#!/bin/sh\nPATH='{}'\n[ $1 = --version ] && exec etcd $1\necho >>{}\nexit 1\n",
                  path, deaths.string());
  permissions(scratch.write("etcd", dying_etcd), std::filesystem::perms::owner_all);
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "old");
    cluster.back_up(1);
    cluster.cut_power(2);
    co_await cluster.put("key", "new");
    for (const int member : {0, 1}) cluster.cut_power(member);
    cluster.put_back_old_disk(1);

    setenv("PATH", (scratch / "").c_str(), 1);
    cluster.start(0);
    setenv("PATH", path.c_str(), 1);
    for (const int member : {1, 2}) cluster.start(member);
    for (const Time deadline = now() + 120s; file_size(deaths) < 3; co_await sleep(20ms)) {
      if (now() > deadline) throw Error(Error::kFailed, "etcd was not tried three times");
    }
    co_await expect_no_answer(cluster);

    cluster.kill(0);
    cluster.start(0);
    EXPECT_EQ(co_await cluster.get("key", 120s), "new");
  });
}

void etcdctl(const std::string& arguments, int tries = 1) {
  while (std::system(("ETCDCTL_API=3 etcdctl " + arguments + " >/dev/null 2>&1").c_str()) != 0) {
    if (--tries == 0) throw Error(Error::kFailed, "etcdctl {} failed", arguments);
  }
}

void save(StoreCluster& cluster, const Path& backup) {
  const std::string member = fmt::format(
      "--dial-timeout 120s --command-timeout 120s --endpoints https://{0} --cacert {1}/ca.pem "
      "--cert {1}/c0.pem --key {1}/c0.key",
      cluster.members().at("c0"), (cluster.disk(0).parent_path() / "certs").string());
  // A read waits until that member has every write. An election may fail it.
  etcdctl(member + " get key", /*tries=*/20);
  etcdctl(member + " snapshot save " + backup.string());
}

void restore(StoreCluster& cluster, int member, const Path& backup) {
  cluster.wipe(member);
  create_directories(cluster.disk(member) / "store");
  std::vector<std::string> peers;
  for (const auto& [name, at] : cluster.members()) peers.push_back(name + "=" + peer_url(at));
  const std::string name = StoreCluster::name(member);
  etcdctl(
      fmt::format("snapshot restore {} --name {} --data-dir {} --initial-cluster {} "
                  "--initial-advertise-peer-urls {}",
                  backup.string(), name, (cluster.disk(member) / "store/etcd").string(),
                  fmt::join(peers, ","), peer_url(cluster.members().at(name))));
}

TEST(Supervisor, MembersOfSeparateStoresAreNotCalledHealthy) {
  StoreCluster cluster(2);
  run([&]() -> Task<> {
    co_await cluster.healthy(2);
    for (const int member : {0, 1}) {
      const std::string name = StoreCluster::name(member);
      cluster.kill(member);
      cluster.wait_until_disk_is_unused(member);
      cluster.wipe(member);
      cluster.start(member, "", {{name, cluster.members().at(name)}});
    }
    co_await cluster.healthy(2);
    // A member that is slow to answer tells nothing.
    const auto is_separate = [](const Client::MemberHealth& member) {
      return !member.healthy && member.last_error.find("separate stores") != std::string::npos;
    };
    const Time deadline = now() + 60s;
    while (!std::ranges::all_of(co_await cluster.etcd().roll_call(), is_separate)) {
      if (now() > deadline) throw Error(Error::kFailed, "they are taken for one store");
      co_await sleep(100ms);
    }
  });
}

// etcd would start, and each member would go on giving answers of its own.
TEST(Supervisor, MembersThatWereRestoredFromDifferentBackupsDoNotStart) {
  const Scratch scratch;
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put(std::string(kHistoryKey), "");
    for (const std::string value : {"old", "new"}) {
      // The first backup is small enough to have no page for its records. The second has a tree.
      for (int i = 0; value == "new" && i < 20; ++i)
        co_await cluster.put("large", std::string(1000, 'x'));
      co_await cluster.put("key", value);
      save(cluster, scratch / value);
    }
    for (const int member : {0, 1, 2}) cluster.kill(member);
    for (const int member : {0, 1, 2}) restore(cluster, member, scratch / (member ? "new" : "old"));
    for (const int member : {0, 1, 2})
      EXPECT_NE(latest_record_of(cluster.disk(member) / "store/etcd"), 0);
    for (const int member : {0, 1, 2}) cluster.start(member);
    co_await expect_no_answer(cluster);

    restore(cluster, 0, scratch / "new");
    cluster.start(0);
    EXPECT_EQ(co_await cluster.get("key", 120s), "new");
  });
}

}  // namespace
}  // namespace gangway::etcd

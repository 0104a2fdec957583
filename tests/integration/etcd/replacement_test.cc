// Control hosts that are replaced by machines with other addresses.
#include "etcd/supervisor/member.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

Task<std::set<std::string>> seats_of(StoreCluster& cluster) {
  co_await cluster.etcd().transact({}, 120s);
  const auto listed = co_await cluster.etcd().call("/v3/cluster/member/list", "{}", 60s);
  std::set<std::string> seats;
  for (const auto& each : listed.at("members")) seats.insert(each.at("peerURLs").dump());
  co_return seats;
}

// The last `lost` members are replaced at once, as docs/store.md says.
void replace_at_once(int size, int lost, const std::string& abandon) {
  StoreCluster cluster(size);
  run([&]() -> Task<> {
    co_await cluster.healthy(size);
    co_await cluster.put("key", "kept");
    // Then the first member has that write, whichever majority had acknowledged it.
    Client& first = StoreCluster::forever<Client>(cluster.credentials(0),
                                                  Members{{"c0", cluster.members().at("c0")}});
    co_await first.transact({}, 60s);

    for (int member = size - lost; member < size; ++member) cluster.replace_machine(member);
    for (int member = 0; member < size; ++member) cluster.kill(member);
    for (int member = 0; member < size; ++member) cluster.start(member, abandon);
    EXPECT_EQ(co_await cluster.get("key", 180s), "kept");
    co_await cluster.healthy(size);
    EXPECT_EQ((co_await seats_of(cluster)).size(), size);
  });
}

TEST(Supervisor, TwoOfFiveAreReplacedAtOtherAddresses) { replace_at_once(5, 2, ""); }

TEST(Supervisor, TwoOfThreeAreAbandonedAndReplacedAtOtherAddresses) {
  replace_at_once(3, 2, "c1,c2");
}

TEST(Supervisor, ThreeOfFiveAreAbandonedAndReplacedAtOtherAddresses) {
  replace_at_once(5, 3, "c2,c3,c4");
}

TEST(Supervisor, AMemberWithAnOldListOfMembersChangesNoSeat) {
  StoreCluster cluster(5);
  run([&]() -> Task<> {
    co_await cluster.healthy(5);
    const Members old = cluster.members();
    cluster.wipe(0);
    cluster.replace_machine(4);
    for (const int member : {1, 2, 3}) cluster.kill(member);
    for (const int member : {1, 2, 3, 4}) cluster.start(member);
    co_await cluster.healthy(4);
    const auto seats = co_await seats_of(cluster);

    cluster.start(0, "", old);
    co_await sleep(3s);
    EXPECT_FALSE(exists(cluster.disk(0) / "store/etcd"));
    EXPECT_EQ(co_await seats_of(cluster), seats);
    cluster.kill(0);
    cluster.start(0);
    co_await cluster.healthy(5);
  });
}

}  // namespace
}  // namespace gangway::etcd

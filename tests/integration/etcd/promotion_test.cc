// Blackouts around the moment at which a learner gets its vote.
#include "etcd/gateway.h"
#include "etcd/supervisor/member.h"
#include "net/network.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

// Three members, of which the test takes the steps of the last one's supervisor.
class Promotion {
 public:
  StoreCluster cluster{3};
  static constexpr int kLearner = 2;
  int leader = 0;
  int follower = 1;

  // It ends as that supervisor does just before it asks for the vote: without a note.
  Task<> start_learner() {
    cluster.wipe(kLearner);
    co_await cluster.put("key", "kept");
    // An answer may be lost, so this goes by the list.
    for (;; co_await sleep(100ms)) {
      const Json seat = co_await find_seat();
      if (!seat.is_null()) request_ = Json{{"ID", seat.at("ID")}}.dump();
      if (!seat.is_null() && seat.value("isLearner", false)) break;
      const std::string add = Json{{"peerURLs", urls_}, {"isLearner", true}}.dump();
      const std::string path = seat.is_null() ? "add" : "remove";
      co_await try_await(
          cluster.etcd().call("/v3/cluster/member/" + path, seat.is_null() ? add : request_));
    }
    co_await cluster.put("caught-up", kMark);
    member_ = std::make_unique<Member>(
        settings_, net::parse_address(address_of(cluster.members().at("c2"), Port::kPeers)));
    net::Credentials credentials(settings_.tls);
    member_->use_certificate_of(credentials);
    const Path database = member_->files().etcd() / "member/snap/db";
    while (!exists(database) || read_file(database).find(kMark) == std::string::npos) {
      if (!member_->running()) member_->start_empty(cluster.members(), std::nullopt);
      co_await sleep(100ms);
    }
  }

  // Puts a request into the logs of the leader and the learner, and cuts all power. The leader gets
  // its earlier disk back if `is_rolled_back`, as if it had not synced the request.
  Task<> cut_power_during(std::string path, std::string body, std::string text,
                          bool is_rolled_back) {
    for (const int member : {0, 1}) cluster.back_up(member);
    const auto has_arrived = [&] {
      std::string log;
      for (const auto& file :
           std::filesystem::directory_iterator(member_->files().etcd() / "member/wal")) {
        std::string start(8 * kMiB, 0);
        File::open(file, O_RDONLY).read_at(0, {reinterpret_cast<uint8_t*>(start.data()), 8 * kMiB});
        log += start;
      }
      return log.find(text) != std::string::npos;
    };
    // A leader without its follower soon resigns, and then takes no request.
    while (!has_arrived()) {
      cluster.thaw(follower);
      leader = co_await cluster.healthy(2);
      follower = 1 - leader;
      const std::string name = StoreCluster::name(leader);
      Gateway gateway(cluster.credentials(leader), name, cluster.members().at(name));
      co_await gateway.call("/v3/maintenance/status", "{}", now() + 60s);
      cluster.freeze(follower);
      co_await try_await(gateway.call(path, body, now() + 1s));
    }
    cut_power();
    if (is_rolled_back) cluster.put_back_old_disk(leader);
  }

  Task<> cut_power_during_promotion(bool is_rolled_back) {
    return cut_power_during(kPromote, request_, "\"isPromote\":true", is_rolled_back);
  }

  Task<> promote() {
    for (;; co_await sleep(100ms)) {
      const Json seat = co_await find_seat();
      if (!seat.value("isLearner", false)) co_return;
      co_await try_await(cluster.etcd().call(kPromote, request_));
    }
  }

  void cut_power() {
    member_.reset();
    for (const int member : {0, 1, 2}) cluster.cut_power(member);
  }

  Task<> expect_recovery(std::string value) {
    for (const int member : {0, 1, 2}) cluster.start(member);
    EXPECT_EQ(co_await cluster.get("key", 120s), value);
  }

  LogEnd log_of(int member) const { return read_log_end(cluster.disk(member) / "store/etcd"); }

 private:
  static constexpr char kMark[] = "the learner has come this far";
  static constexpr char kPromote[] = "/v3/cluster/member/promote";

  Task<Json> find_seat() {
    co_await cluster.etcd().transact({}, 60s);
    const Json list = co_await cluster.etcd().call("/v3/cluster/member/list", "{}", 60s);
    for (const Json& each : list.at("members")) {
      if (each.at("peerURLs") == urls_) co_return each;
    }
    co_return Json();
  }

  const Path certs_ = cluster.disk(kLearner).parent_path() / "certs";
  const SupervisorSettings settings_{
      .name = "c2",
      .members = cluster.members(),
      .data_dir = cluster.disk(kLearner),
      .tls = {certs_ / "ca.pem", certs_ / "c2.pem", certs_ / "c2.key"}};
  const Json urls_ = Json::array({peer_url(cluster.members().at("c2"))});
  std::string request_;  // which names its seat
  std::unique_ptr<Member> member_;
};

TEST(Supervisor, StartsWithoutALearnerWhoseLogIsTheLongest) {
  Promotion store;
  run([&]() -> Task<> {
    co_await store.cluster.healthy(3);
    co_await store.start_learner();
    co_await store.cut_power_during("/v3/kv/put", R"({"key": "b25seSBpbiBvbmUgbG9n"})",
                                    "only in one log", /*is_rolled_back=*/true);
    co_await store.expect_recovery("kept");
  });
}

TEST(Supervisor, StartsThoughOnlyTheLearnerHasItsPromotion) {
  Promotion store;
  run([&]() -> Task<> {
    co_await store.cluster.healthy(3);
    co_await store.start_learner();
    co_await store.cut_power_during_promotion(/*is_rolled_back=*/true);
    co_await store.expect_recovery("kept");
    co_await store.cluster.healthy(3);
  });
}

TEST(Supervisor, AbandonsAVoterThatAPromotionWasWaitingFor) {
  Promotion store;
  run([&]() -> Task<> {
    co_await store.cluster.healthy(3);
    co_await store.start_learner();
    co_await store.cut_power_during_promotion(/*is_rolled_back=*/false);
    for (const int member : {store.leader, Promotion::kLearner})
      store.cluster.start(member, StoreCluster::name(store.follower));
    EXPECT_EQ(co_await store.cluster.get("key", 120s), "kept");
  });
}

TEST(Supervisor, KeepsAWriteThatOnlyAPromotedLearnerStillHas) {
  Promotion store;
  run([&]() -> Task<> {
    co_await store.cluster.healthy(3);
    co_await store.start_learner();
    co_await store.promote();
    store.cluster.back_up(0);
    store.cluster.cut_power(1);
    co_await store.cluster.put("key", "new");
    store.cut_power();
    store.cluster.put_back_old_disk(0);
    co_await store.expect_recovery("new");
  });
}

// After that many entries, a learner is sent a snapshot, and no entry of its log names it.
TEST(Supervisor, KnowsALearnerThatBeganWithASnapshot) {
  Promotion store;
  run([&]() -> Task<> {
    co_await store.cluster.healthy(3);
    co_await for_each_index(20'100, 100, [&](size_t) { return store.cluster.put("filler", ""); });
    co_await store.start_learner();
    EXPECT_TRUE(store.log_of(Promotion::kLearner).has_no_vote);
    EXPECT_FALSE(store.log_of(0).has_no_vote);
    co_await store.cut_power_during_promotion(/*is_rolled_back=*/false);
    EXPECT_FALSE(store.log_of(Promotion::kLearner).has_no_vote);
  });
}

}  // namespace
}  // namespace gangway::etcd

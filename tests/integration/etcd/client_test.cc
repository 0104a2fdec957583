#include "etcd/client.h"

#include "etcd/gateway.h"
#include "etcd/supervisor/wal.h"
#include "proto/ledger.pb.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

TEST(Etcd, ComparesAndSwaps) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    Client& etcd = cluster.etcd();
    const std::string binary("\0\xff\n", 3);
    const Transaction create{.expect = {{"a", 0}, {"b", 0}}, .writes = {{"a", binary}}};
    const Outcome first = co_await etcd.transact(create);
    EXPECT_TRUE(first.succeeded);
    Outcome second = co_await etcd.transact(create);
    EXPECT_FALSE(second.succeeded);
    EXPECT_EQ(second.found["a"].value, binary);
    EXPECT_EQ(second.found["a"].revision, first.revision);
    EXPECT_EQ(second.found.at("b").revision, 0);

    Transaction too_large;
    for (size_t i = 0; i <= Transaction::kMaxKeys; ++i) too_large.writes[std::to_string(i)] = "";
    const auto send = [&]() -> Task<> { co_await etcd.transact(too_large); };
    EXPECT_EQ((co_await try_await(send())).value().kind(), Error::kInvalid);
  });
}

TEST(Etcd, EveryMemberCountsAsAVoterWhileTheLeadIsPassedOn) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    int missed = 0;
    for (int turn = 0; turn < 10; ++turn) {
      const int leader = co_await cluster.healthy(3);
      const auto members = co_await cluster.etcd().health();
      auto& gateway = StoreCluster::forever<Gateway>(cluster.credentials(leader),
                                                     members[leader].name, members[leader].address);
      const Json successor{{"targetID", std::to_string(members[(leader + 1) % 3].id)}};
      bool is_passed = false;
      TaskGroup group;
      for (int caller = 0; caller < 4; ++caller) {
        group.start([&]() -> Task<> {
          while (!is_passed) {
            const Time asked = now();
            const auto roll = co_await cluster.etcd().roll_call();
            // On a starved machine, a member may really be too late.
            missed +=
                now() - asked < 1s && !std::ranges::all_of(roll, &Client::MemberHealth::voting);
          }
        });
      }
      const auto pass = [&]() -> Task<> {
        co_await gateway.call("/v3/maintenance/transfer-leadership", successor.dump(), now() + 10s);
      };
      co_await try_await(pass());  // a supervisor may have passed it on first
      is_passed = true;
      co_await group.join();
    }
    EXPECT_EQ(missed, 0);
  });
}

TEST(Etcd, AnEmptyTransactionGoesThroughTheLogButMakesNoRevision) {
  StoreCluster cluster(1);
  const Path data = cluster.disk(0) / "store" / "etcd";
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    const Revision revision = (co_await cluster.etcd().transact({})).revision;
    const LogEnd before = read_log_end(data);
    EXPECT_EQ((co_await cluster.etcd().transact({})).revision, revision);
    EXPECT_GT(read_log_end(data), before);
    const auto ask_etcd = [&]() -> Task<LogEnd> {
      const Json status = co_await cluster.etcd().call("/v3/maintenance/status", "{}");
      co_return LogEnd{number_in(status, "raftTerm"), number_in(status, "raftIndex")};
    };
    // The supervisor's own transactions go through the log too, every 2 s, and etcd may tell of
    // one before it has written it.
    bool agree = false;
    for (const Time deadline = now() + 60s; !agree && now() < deadline;)
      agree = co_await ask_etcd() == read_log_end(data);
    EXPECT_TRUE(agree);
  });
}

TEST(Etcd, ARecordThatNoMemberHasWholeCannotBeParsed) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    Client& etcd = cluster.etcd();
    // The key "a", with a checksum of zeros and then a sound field.
    co_await etcd.call("/v3/kv/put", R"({"key": "YQ==", "value": "/X8AAAAACAE="})", 60s);
    const Entry entry = (co_await etcd.transact({.expect = {{"a", 0}}}, 60s)).found["a"];
    EXPECT_TRUE(entry.damaged);
    EXPECT_FALSE(proto::StoreMark().ParseFromString(entry.value));
    co_await etcd.read_all([](std::vector<Entry> page) { EXPECT_TRUE(page.at(0).damaged); });
    const auto error =
        co_await try_await(etcd.watch(entry.revision - 1, 60s, [](auto) { FAIL(); }));
    EXPECT_EQ(error.value().kind(), Error::kNotFound);
  });
}

TEST(Etcd, ReadsInPagesAndWatchesUntilCompacted) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    Client& etcd = cluster.etcd();
    for (int batch = 0; batch < 50; ++batch) {
      Transaction transaction;
      for (int i = 0; i < 100; ++i) transaction.writes[fmt::format("{}/{}", batch, i)] = "v";
      co_await etcd.transact(transaction, 60s);
    }
    std::set<std::string> keys;
    const Revision loaded = co_await etcd.read_all([&](std::vector<Entry> page) {
      for (const Entry& entry : page) EXPECT_TRUE(keys.insert(entry.key).second);
    });
    EXPECT_EQ(keys.size(), 5000);

    co_await etcd.transact({.writes = {{"0/0", std::nullopt}, {"new", "value"}}}, 60s);
    std::vector<Client::Change> seen;
    const auto keep = [&](std::vector<Client::Change> changes) { seen = std::move(changes); };
    EXPECT_EQ((co_await try_await(etcd.watch(loaded, 2s, keep))).value().kind(), Error::kUnknown);
    EXPECT_EQ(seen.size(), 2);
    EXPECT_TRUE(seen.at(0).removed);
    EXPECT_EQ(seen.at(0).entry.revision, loaded + 1);
    EXPECT_EQ(seen.at(1).entry.value, "value");

    co_await etcd.call("/v3/kv/compaction", Json{{"revision", loaded}}.dump(), 60s);
    EXPECT_EQ((co_await try_await(etcd.watch(2, 60s, keep))).value().kind(), Error::kNotFound);
  });
}

// A supervisor replaces its member only while all others serve. So c0 stays damaged while c2 is
// down.
TEST(Etcd, ALoadDoesNotTakeTheWordOfAMemberWithAFlippedKey) {
  StoreCluster cluster(3);
  const std::string key = "/gangway/guests/web";
  std::set<std::string> keys;
  const auto load = [&]() -> Task<> {
    Client& etcd = cluster.connect(0);  // which asks c0 first
    co_await etcd.read_all([&](const std::vector<Entry>& page) {
      for (const Entry& entry : page) keys.insert(entry.key);
    });
  };
  const auto load_at_last = [&]() -> Task<> {
    for (const Time deadline = now() + 120s; co_await try_await(load()) && now() < deadline;)
      co_await sleep(100ms);
  };
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.etcd().transact({.expect = {{key, 0}}, .writes = {{key, "runs"}}}, 60s);
    auto& first =
        StoreCluster::forever<Client>(cluster.credentials(0), Members{*cluster.members().begin()});
    co_await first.transact({}, 60s);
    co_await first.call("/v3/maintenance/defragment", "{}", 60s);  // so the key is in its file
    cluster.kill(2);
    co_await cluster.healthy(2);
    co_await load_at_last();
    EXPECT_TRUE(std::exchange(keys, {}).contains(key)) << "two sound members are enough";

    cluster.kill(0);
    cluster.wait_until_disk_is_unused(0);
    const Path file = cluster.disk(0) / "store/etcd/member/snap/db";
    std::string database = read_file(file);
    for (size_t at = 0; (at = database.find(key)) != std::string::npos;) database[at] ^= '\x80';
    replace_file(file, database);
    cluster.start(0);
    co_await cluster.healthy(2);
    co_await first.transact({}, 60s);
    const auto refusal = co_await try_await(load());  // one word stands against another
    EXPECT_TRUE(refusal || keys.contains(key));

    // A member that has rejoined from c0 would give the same answers.
    const std::string &damaged = cluster.members().at("c0"), &sound = cluster.members().at("c1");
    auto& with_twin = StoreCluster::forever<Client>(
        cluster.credentials(0), Members{{"c0", damaged}, {"c0-twin", damaged}, {"c1", sound}});
    for (int tries = 0; tries < 2; ++tries) {
      const auto check = [&](const std::vector<Entry>& page) {
        EXPECT_EQ(std::ranges::count(page, key, &Entry::key), 1);
      };
      co_await try_await(with_twin.read_all(check));
    }

    cluster.start(2);
    keys.clear();
    co_await load_at_last();
    EXPECT_TRUE(keys.contains(key));
  });
}

TEST(Etcd, AdmitsOnlyControlHosts) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    using enum net::Identity::Role;
    for (const auto role : {kHost, kAdmin, kViewer}) {
      Client intruder(cluster.credentials({"intruder", role, "r1"}), cluster.members());
      EXPECT_FALSE((co_await intruder.health()).at(0).voting);
    }
    Client former(cluster.credentials({"former", kControl}), cluster.members());
    EXPECT_TRUE((co_await former.health()).at(0).voting);
    Client revoked(cluster.credentials({"former", kControl}), cluster.members());
    cluster.authority().revoke("former");
    EXPECT_FALSE((co_await revoked.health()).at(0).voting);
  });
}

TEST(Etcd, DoesNotBlameARestartedMemberForItsOldConnections) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    Client& seldom = cluster.connect(0);
    co_await cluster.healthy(1);
    co_await seldom.health();
    cluster.kill(0);
    cluster.start(0);
    co_await cluster.healthy(1);
    EXPECT_EQ((co_await seldom.health()).at(0).last_error, "");
  });
}

TEST(Etcd, GoesOnWhileAnyOneMemberIsStopped) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    for (int member = 0; member < 3; ++member) {
      co_await cluster.healthy(3);
      cluster.freeze(member);
      // A member that wakes carries out what it was sent meanwhile, so no key is written twice.
      co_await cluster.put("key " + StoreCluster::name(member), StoreCluster::name(member));
      for (int each = 0; each <= member; ++each) {
        EXPECT_EQ(co_await cluster.get("key " + StoreCluster::name(each)),
                  StoreCluster::name(each));
      }
      cluster.thaw(member);
    }
  });
}

}  // namespace
}  // namespace gangway::etcd

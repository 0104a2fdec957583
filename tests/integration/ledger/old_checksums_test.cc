// A record that was written without a checksum gets one, and keeps its revision.
#include <absl/strings/escaping.h>

#include "etcd/checksum.h"
#include "etcd/gateway.h"
#include "ledger/server/ledger.h"
#include "support/store_cluster.h"

namespace gangway::ledger {
namespace {

using etcd::Entry;

class OldChecksumsTest : public testing::Test {
 protected:
  inline static const std::string kKey = "/gangway/places/r01", kCordoned = "\x08\x01";

  Task<> put_without_checksum(std::string key) {
    const etcd::Json put{{"key", absl::Base64Escape(key)},
                         {"value", absl::Base64Escape(kCordoned)}};
    co_await cluster_.etcd().call("/v3/kv/put", put.dump(), 60s);
  }
  Task<Entry> read(std::string key) {
    co_return (co_await cluster_.etcd().transact({.expect = {{key, 0}}}, 60s)).found[key];
  }
  Task<> await_checksum(std::string key, bool is_kept) {
    for (const Time deadline = now() + 60s; now() < deadline; co_await sleep(10ms)) {
      if (((co_await read(etcd::checksum_key(key))).revision != 0) == is_kept) co_return;
    }
    throw Error(Error::kFailed, "the checksum of {} never came or went", key);
  }
  Task<Ledger*> load() {
    Ledger& ledger = StoreCluster::forever<Ledger>(cluster_.connect(0));
    ledger.cache.start();
    co_await ledger.cache.changed().until([&] { return ledger.cache.revision() != 0; });
    co_return &ledger;
  }

  StoreCluster cluster_{1};
};

TEST_F(OldChecksumsTest, AreKeptForLoadedAndWatchedRecordsUntilThoseHaveTheirOwn) {
  run([&]() -> Task<> {
    co_await cluster_.healthy(1);
    for (int i = 0; i < 150; ++i) co_await put_without_checksum(fmt::format("{}-{:03}", kKey, i));
    const Entry before = co_await read(kKey + "-149");
    EXPECT_EQ(before.checksum, Entry::kMissing);
    co_await load();
    co_await load();
    co_await await_checksum(before.key, true);
    const Entry after = co_await read(before.key);
    EXPECT_EQ(after, (Entry{before.key, kCordoned, before.revision, false, Entry::kApart}));

    co_await put_without_checksum(kKey);
    co_await await_checksum(kKey, true);
    co_await cluster_.put(kKey, kCordoned);
    co_await await_checksum(kKey, false);
    co_await cluster_.etcd().transact({.writes = {{before.key, std::nullopt}}}, 60s);
    co_await await_checksum(before.key, false);
  });
}

TEST_F(OldChecksumsTest, ShowDamageToEveryKindOfRead) {
  run([&]() -> Task<> {
    co_await cluster_.healthy(1);
    co_await put_without_checksum(kKey);
    Entry sound = co_await read(kKey);
    sound.value = "\x08\x03";  // so the store has it with a flipped bit
    co_await cluster_.put(etcd::checksum_key(kKey), etcd::checksum_apart(sound));

    EXPECT_TRUE((co_await read(kKey)).damaged);
    const Ledger* ledger = co_await load();
    EXPECT_TRUE(ledger->places.unreadable().contains("r01"));
    EXPECT_EQ((co_await cluster_.etcd().summarise("c0", ledger->cache.revision())).damaged, 1);

    co_await put_without_checksum(kKey);  // an administrator repairs it
    EXPECT_FALSE((co_await read(kKey)).damaged);
  });
}

}  // namespace
}  // namespace gangway::ledger

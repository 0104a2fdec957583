#include <sys/mount.h>

#include "fixture.h"
#include "ledger/rules/proofs.h"
#include "replication/allowance.h"
#include "replication/mirror_shares.h"

namespace gangway::replication {
namespace {

using MirrorTest = VaultRack;

TEST_F(MirrorTest, TakesAFrameFromAHostOnlyOnceThatHasJoinedTheRack) {
  const LogId log = ledger::new_log_id("gang", "b4");
  rack::Member& outsider = members_.member("b4");
  const Host& mirror = hosts_[1];
  const auto connection =
      result_of(outsider.network().dial("b2", mirror.member.network().address()));
  const Frame frame = frame_of(key_of(log), 1, 1);
  proto::PutFrame put;
  put.set_gang("gang");
  put.set_log(log);
  put.set_extent(Extent::at(0, frame.bytes().size()).bits);
  connection->tell(put, frame.bytes());
  result_of(sleep(500ms));
  EXPECT_EQ(mirror.vault.size(), 0);

  spawn("b4", outsider.run());
  run_until([&] { return mirror.vault.size() == 1; });
}

TEST_F(MirrorTest, LetsNoNeighbourFillItsDiskBeyondWhatSourcesHaveOffered) {
  constexpr uint64_t kDiskBytes = 16 * kMiB;
  const Host& mirror = hosts_[1];
  if (::mount("tmpfs", mirror.directory.c_str(), "tmpfs", 0, "size=16m") != 0)
    GTEST_SKIP() << "needs root";
  const std::shared_ptr<void> mounted(
      nullptr, [&](void*) { ::umount2(mirror.directory.c_str(), MNT_DETACH); });
  const auto connection =
      result_of(hosts_[2].member.network().dial("b2", mirror.member.network().address()));
  proto::PutFrame put;
  put.set_gang("gang");
  put.set_log(ledger::new_log_id("gang", "b3"));
  proto::SyncLog sync;
  sync.set_gang("gang");
  sync.set_log(put.log());
  uint64_t end = 0;
  const auto fill_to = [&](uint64_t bytes) {
    while (end < bytes) {
      const Frame frame = frame_of(key_of(put.log()), end, 64);
      put.set_extent(Extent::at(end, frame.bytes().size()).bits);
      result_of(connection->call_with<proto::FramePut>(put, frame.bytes()));
      result_of(connection->call<proto::Done>(sync));
      end = Extent{put.extent()}.end();
    }
  };
  EXPECT_THAT([&] { fill_to(2 * kDiskBytes); }, Fails(Error::kNoRoom, "its share"));
  ASSERT_GT(mirror.vault.free_bytes(), kDiskBytes * 2 / 5);

  proto::GuestRecord& guest = members_.ledger.guests["arriving"];
  guest.mutable_definition()->set_memory_bytes(kPageSize);  // it writes much
  guest.mutable_move()->set_gang("gang");
  guest.mutable_move()->set_destination("b3");
  *put.add_allowances() = make_allowance("a guess", 1, kDiskBytes);
  const std::string key =
      result_of(mirror.member.permissions().get_new("gang"))->hosts(2).ticket_key();
  *put.add_allowances() = make_allowance(key, 2, kDiskBytes / 2);
  *put.add_allowances() = put.allowances(1);
  EXPECT_THAT([&] { fill_to(kDiskBytes * 3 / 4); }, Fails(Error::kNoRoom, "its share"));

  *put.add_allowances() = make_allowance(key, 2, kDiskBytes);
  EXPECT_NO_THROW(fill_to(kDiskBytes * 7 / 8));
}

TEST_F(MirrorTest, LetsNoNeighbourUseUpItsLogs) {
  const auto connection =
      result_of(hosts_[2].member.network().dial("b2", hosts_[1].member.network().address()));
  proto::SyncLog sync;
  sync.set_gang("gang");
  for (size_t i = 0; i < MirrorShares::kMaxLogs + 10; ++i) {
    sync.set_log(ledger::new_log_id("gang", "b3"));
    connection->tell(sync);
  }
  EXPECT_THAT([&] { result_of(connection->call<proto::Done>(sync)); },
              Fails(Error::kNoRoom, "its share"));
  EXPECT_LE(hosts_[1].vault.size(), MirrorShares::kMaxLogs);
}

// As when a hostile leader hides a host, in order to be the mirror in its place.
TEST_F(MirrorTest, IsNotPassedOverOnTheLeadersWord) {
  rack::Member& hidden = members_.member("b1a");
  auto& vault = forever<Vault>(members_.scratch / "b1a");
  serve(vault, hidden, [](auto, auto, auto) -> Task<> { co_return; });
  result_of(hosts_[0].member.permissions().get_new("gang"));
  start_writer();
  append(1, 1);
  result_of(sleep(1s));
  EXPECT_EQ(hosts_[1].vault.size(), 0);

  spawn("b1a", hidden.run());
  EXPECT_THAT(result_of(writer_->sync()), testing::ElementsAre("b1", "b1a"));
}

}  // namespace
}  // namespace gangway::replication

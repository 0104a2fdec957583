#include "fixture.h"
#include "ledger/rules/proofs.h"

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

#include "dedup/index_server.h"

#include "support/held_workers.h"
#include "support/loopback.h"

namespace gangway::dedup {
namespace {

TEST(IndexServer, GivesNoAnswerFromAShardThatWasDroppedWhileAWorkerHadTheClaim) {
  Loopback loopback;
  net::Network& host = loopback.join({"h1", net::Identity::Role::kHost, "r1"});
  host.router().on<proto::ListShards>(net::Allow::kOwnRack,
                                      [](auto& request, net::Call&) -> Task<proto::ShardContents> {
                                        proto::ShardContents nothing;
                                        nothing.set_shards(request.shards_size());
                                        co_return nothing;
                                      });
  auto& view = forever<proto::RackView>();
  view.set_id(1);
  view.add_hosts()->set_name("h1");
  view.mutable_hosts(0)->set_address(host.address());
  auto& changed = forever<CondVar>();
  const auto server = std::make_shared<IndexServer>(forever<RackPeers>(host, view, changed), "d-1");
  server->start();
  proto::Claim claim;
  claim.set_view(1);
  for (page::Fingerprint each = 1; each <= 1000; ++each) claim.add_fingerprints(each);
  EXPECT_THAT(result_of(server->claim(claim, "first")).answers(), testing::Each(0));

  HeldWorkers workers;
  TaskGroup second;
  second.start([&]() -> Task<> { co_await server->claim(claim, "second"); });
  loop().restart();
  loop().poll();
  view.set_id(3);  // it has missed a view, so it drops all its shards
  changed.notify();
  loop().poll();
  ASSERT_EQ(server->index().memory_of_arrivals(), 0);
  workers.release();
  EXPECT_THAT([&] { result_of(second.join()); }, Fails(Error::kConflict, "hosts have changed"));
  server->stop();
}

}  // namespace
}  // namespace gangway::dedup

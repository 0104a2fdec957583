#include "dedup/index_client.h"

#include <numeric>

#include "proto/dedup.pb.h"
#include "support/loopback.h"

namespace gangway::dedup {
namespace {

TEST(IndexClient, SendsAnUrgentClaimPastRoundsThatAreWaiting) {
  constexpr page::Fingerprint kSlowName = 1;
  Loopback loopback;
  net::Network& host = loopback.join({"h1", net::Identity::Role::kHost, "r1"});
  bool released = false;
  CondVar release;
  host.router().on<proto::Claim>(net::Allow::kOwnRack,
                                 [&](auto& claim, net::Call&) -> Task<proto::Answers> {
                                   if (claim.fingerprints(0) == kSlowName)
                                     co_await release.until([&] { return released; });
                                   proto::Answers reply;
                                   reply.mutable_answers()->Resize(claim.fingerprints_size(), 0);
                                   co_return reply;
                                 });
  proto::RackView view;
  view.set_id(1);
  view.add_hosts()->set_name("h1");
  view.mutable_hosts(0)->set_address(host.address());
  CondVar changed;
  RackPeers peers(host, view, changed);
  IndexClient client(peers, "d-1");
  const auto claim = [&](page::Fingerprint fingerprint, Priority priority) -> Task<> {
    co_await client.claim(
        {&fingerprint, 1}, nullptr, [] { return false; }, [](auto, auto) {}, priority);
  };

  TaskGroup bulk;
  for (int i = 0; i < 3; ++i) bulk.start(claim(kSlowName, Priority::kNormal));
  result_of(claim(2, Priority::kUrgent));
  EXPECT_EQ(bulk.running(), 3);
  released = true;
  release.notify();
  result_of(bulk.join());
}

TEST(IndexClient, ALateServerHoldsUpOnlyItsOwnFingerprints) {
  Loopback loopback;
  bool released = false;
  CondVar release;
  proto::RackView view;
  view.set_id(1);
  net::Network* own = nullptr;
  for (const std::string name : {"late", "prompt"}) {
    own = &loopback.join({name, net::Identity::Role::kHost, "r1"});
    own->router().on<proto::Claim>(
        net::Allow::kOwnRack, [&, name](auto& claim, net::Call&) -> Task<proto::Answers> {
          co_await release.until([&] { return released || name == "prompt"; });
          proto::Answers reply;
          reply.mutable_answers()->Resize(claim.fingerprints_size(), 0);
          co_return reply;
        });
    proto::RackView::Host& host = *view.add_hosts();
    host.set_name(name);
    host.set_address(own->address());
  }
  CondVar changed;
  RackPeers peers(*own, view, changed);
  IndexClient client(peers, "d-1");
  std::vector<page::Fingerprint> fingerprints(kShards);
  std::iota(fingerprints.begin(), fingerprints.end(), kShards);
  const size_t prompt = std::ranges::count_if(
      fingerprints, [&](auto each) { return peers.server_of(shard_of(each)) == 1; });

  constexpr size_t kClaims = 10;  // more than may be in flight
  size_t answered = 0;
  TaskGroup claims;
  for (size_t i = 1; i <= kClaims; ++i) {
    claims.start([&]() -> Task<> {
      co_await client.claim(
          fingerprints, nullptr, [] { return false; },
          [&](auto answers, auto) { answered += answers.size(); });
    });
    run_until([&] { return answered == i * prompt; });
  }
  EXPECT_TRUE(peers.is_late("late"));
  released = true;
  release.notify();
  result_of(claims.join());
  EXPECT_EQ(answered, kClaims * kShards);
}

TEST(RackPeers, NameNoServerOnceALeaderHasEmptiedTheViewUnderItsOldId) {
  Loopback loopback;
  proto::RackView view;
  view.add_hosts()->set_name("h1");
  CondVar changed;
  RackPeers peers(loopback.join({"h1", net::Identity::Role::kHost, "r1"}), view, changed);
  EXPECT_EQ(peers.server_of(0), 0);
  view.clear_hosts();
  EXPECT_THROW(peers.server_of(0), Error);
}

}  // namespace
}  // namespace gangway::dedup

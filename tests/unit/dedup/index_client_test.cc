#include "dedup/index_client.h"

#include "proto/dedup.pb.h"
#include "support/loopback.h"

namespace gangway::dedup {
namespace {

TEST(IndexClient, SendsAnUrgentClaimPastRoundsThatAreWaiting) {
  constexpr page::Name kSlowName = 1;
  Loopback loopback;
  net::Network& host = loopback.join({"h1", net::Identity::Role::kHost, "r1"});
  bool released = false;
  Signal release;
  host.router().on<proto::Claim>(net::Allow::kOwnRack,
                                 [&](auto& claim, net::Call&) -> Task<proto::Answers> {
                                   if (claim.names(0) == kSlowName)
                                     co_await release.until([&] { return released; });
                                   proto::Answers reply;
                                   reply.mutable_answers()->Resize(claim.names_size(), 0);
                                   co_return reply;
                                 });
  proto::RackView view;
  view.set_id(1);
  view.add_hosts()->set_name("h1");
  view.mutable_hosts(0)->set_address(host.address());
  Signal changed;
  RackPeers peers(host, view, changed);
  IndexClient client(peers, "d-1");
  const auto claim = [&](page::Name name, Priority priority) -> Task<> {
    co_await client.claim({&name, 1}, nullptr, [] { return false; }, priority);
  };

  Group bulk;
  for (int i = 0; i < 3; ++i) bulk.start(claim(kSlowName, Priority::kNormal));
  result_of(claim(2, Priority::kUrgent));
  EXPECT_EQ(bulk.running(), 3);
  released = true;
  release.notify();
  result_of(bulk.join());
}

}  // namespace
}  // namespace gangway::dedup

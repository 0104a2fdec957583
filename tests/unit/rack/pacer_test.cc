#include "rack/pacer.h"

#include "support/members.h"

namespace gangway::rack {
namespace {

constexpr size_t kFrames = 400;
constexpr size_t kFrame = 32 * kMiB;  // so large that a slow machine's gaps hardly delay batches

// The test plays a leader that grants whatever is asked.
class Batches : public testing::Test {
 protected:
  struct Account {
    uint32_t idle_percent = 0;
    size_t asks = 0;
    uint64_t granted = 0, released = 0, extra = 0;
  };

  Batches() {
    net::Router& router = leader_.router();
    router.on<proto::Join>(net::Allow::kOwnRack, [](auto&, net::Call& call) -> Task<proto::Done> {
      proto::RackView view;
      view.set_cap_bits_per_second(20'000'000'000);
      call.connection->tell(view);
      co_return proto::Done();
    });
    router.on<proto::AskGrant>(net::Allow::kOwnRack,
                               [&account = account_](auto& ask, net::Call&) -> Task<proto::Grant> {
                                 ++account.asks;
                                 account.granted += ask.bytes();
                                 proto::Grant grant;
                                 grant.set_bytes(ask.bytes());
                                 grant.set_idle_percent(account.idle_percent);
                                 co_return grant;
                               });
    router.on<proto::ReleaseGrant>(
        net::Allow::kOwnRack, [&account = account_](auto& report, net::Call&) -> Task<proto::Done> {
          account.released += report.delivered();
          account.extra += report.extra();
          co_return proto::Done();
        });
    proto::ElectLeader request;
    request.set_action(proto::ElectLeader::TAKE);
    request.set_address(leader_.address());
    result_of(members_.client_of(leader_).elect_leader(request, 60s));
    spawn("taking part", member_.run());
    run_until([&] { return member_.leader() && member_.view().cap_bits_per_second() > 0; });
  }

  void send_on_four_lanes() {
    uint64_t sent = 0;
    result_of(for_each_index(kFrames, 4, [&](size_t) -> Task<> {
      const size_t bytes = co_await pacer_->acquire(kFrame);
      sent += bytes;
      EXPECT_LE(sent, account_.granted);
      pacer_->delivered(bytes, /*extra=*/100, 0);
    }));
    EXPECT_EQ(sent, kFrames * kFrame);
  }

  Members members_;
  net::Network& leader_ = members_.host("a1");
  Member& member_ = members_.member("a2");
  Account& account_ = forever<Account>();
  const std::shared_ptr<Pacer> pacer_ = std::make_shared<Pacer>(member_, "b");
};

TEST_F(Batches, AFastSenderAsksLessOftenUnderAnAmpleCapAndKeepsNothingOnceItStops) {
  account_.idle_percent = 50;
  send_on_four_lanes();
  EXPECT_LT(account_.asks, kFrames / 2);
  run_until(
      [&] { return account_.released == account_.granted && account_.extra == 100 * kFrames; });
}

TEST_F(Batches, NothingIsAskedAheadUnderAFullCap) {
  account_.idle_percent = 3;
  send_on_four_lanes();
  EXPECT_LE(account_.granted, (kFrames + 3) * kFrame) << "one batch may precede the first answer";
  EXPECT_GE(account_.asks, kFrames - 3);
}

}  // namespace
}  // namespace gangway::rack

#include "rack/pacer.h"

#include "support/members.h"

namespace gangway::rack {
namespace {

constexpr size_t kFrames = 1000;
constexpr size_t kFrame = kMiB;

// The test plays a leader that grants whatever is asked, in rounds, as if it were far away.
class Grants : public testing::Test {
 protected:
  struct Account {
    uint32_t idle_percent = 0;
    size_t asks = 0;
    uint64_t granted = 0, released = 0, extra = 0;
    size_t waiting = 0;
    CondVar round;
  };

  Grants() {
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
                                 ++account.waiting;
                                 co_await account.round.wait();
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

  // A round ends once the sender has stopped, and an ask has arrived.
  size_t rounds_to_send(size_t frames) {
    uint64_t sent = 0;
    TaskGroup sender;
    sender.start([&]() -> Task<> {
      while (sent < frames * kFrame) {
        const size_t bytes = co_await pacer_->acquire(kFrame - sent % kFrame);
        sent += bytes;
        EXPECT_LE(sent, account_.granted);
        pacer_->delivered(bytes, /*extra=*/sent % kFrame == 0 ? 100 : 0, 0);
      }
    });
    size_t rounds = 0;
    for (; sender.running() > 0; ++rounds) {
      run_until([&] { return account_.waiting > 0 || sender.running() == 0; });
      end_round();
    }
    return rounds;
  }
  void end_round() {
    account_.waiting = 0;
    account_.round.notify();
  }

  Members members_;
  net::Network& leader_ = members_.host("a1");
  Member& member_ = members_.member("a2");
  Account& account_ = forever<Account>();
  const std::shared_ptr<Pacer> pacer_ = std::make_shared<Pacer>(member_, "b");
};

TEST_F(Grants, AFastSenderAsksAheadUnderAnAmpleCapAndKeepsNothingOnceItStops) {
  account_.idle_percent = 50;
  EXPECT_LT(rounds_to_send(kFrames), kFrames / 2);
  run_until([&] {
    end_round();
    return account_.released == account_.granted && account_.extra == 100 * kFrames;
  });
}

TEST_F(Grants, NothingIsAskedAheadUnderAFullCap) {
  account_.idle_percent = 3;
  rounds_to_send(50);
  EXPECT_EQ(account_.asks, 50);
  EXPECT_EQ(account_.granted, 50 * kFrame);
}

TEST(GrantStock, GivesOutTheOldestFirstAndNothingThatHasExpired) {
  GrantStock stock;
  stock.add(100, Time());
  stock.add(100, Time(50ms));
  EXPECT_EQ(stock.take(30), 30);
  EXPECT_EQ(stock.drop_expired(Time(GrantStock::kLifetime)), 70);
  EXPECT_EQ(stock.take(200), 100);
}

TEST(GrantStock, LetsASenderReachItsSpeedAlthoughEachAnswerTakes50Ms) {
  constexpr size_t kEachMillisecond = 500'000;
  GrantStock stock;
  std::map<Time, size_t> coming;
  size_t awaited = 0, sent_in_third_second = 0;
  stock.note_sent(32 * kMiB, Time(-1s));
  for (Time time; time < Time(3s); time += 1ms) {
    awaited -= coming[time];
    stock.add(coming[time], time);
    stock.note_answer(50ms);
    stock.drop_expired(time);
    const size_t sent = stock.take(kEachMillisecond);
    stock.note_sent(sent, time);
    if (time >= Time(2s)) sent_in_third_second += sent;
    const size_t target = std::max<size_t>(stock.target(), 4 * kFrame);  // one for each lane
    awaited += coming[time + 50ms] = target - std::min(target, stock.bytes() + awaited);
  }
  EXPECT_GT(sent_in_third_second, 900 * kEachMillisecond);
}

}  // namespace
}  // namespace gangway::rack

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
    void note(const proto::ReleaseGrant& report) {
      released += report.delivered() + report.unused();
      unused += report.unused();
      extra += report.extra();
    }

    uint32_t idle_percent = 0;
    size_t asks = 0;
    std::vector<uint64_t> asked;
    uint64_t granted = 0, released = 0, unused = 0, extra = 0;
    size_t waiting = 0;
    CondVar round;
  };

  Grants() {
    net::Router& router = leader_.router();
    router.on<proto::Join>(net::Allow::kOwnRack, [](auto&, net::Call& call) -> Task<proto::Done> {
      proto::RackView view;
      view.set_cap_bits_per_second(80'000'000'000);
      call.connection->tell(view);
      co_return proto::Done();
    });
    router.on<proto::AskGrant>(net::Allow::kOwnRack,
                               [&account = account_](auto& ask, net::Call&) -> Task<proto::Grant> {
                                 ++account.asks;
                                 account.asked.push_back(ask.bytes());
                                 ++account.waiting;
                                 account.note(ask.release());
                                 co_await account.round.wait();
                                 account.granted += ask.bytes();
                                 proto::Grant grant;
                                 grant.set_bytes(ask.bytes());
                                 grant.set_waited_us(1'000'000);  // so none of it was travel
                                 grant.set_idle_percent(account.idle_percent);
                                 co_return grant;
                               });
    router.on<proto::ReleaseGrant>(
        net::Allow::kOwnRack, [&account = account_](auto& report, net::Call&) -> Task<proto::Done> {
          account.note(report);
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
  EXPECT_EQ(account_.granted - account_.unused, kFrames * kFrame);
}

TEST_F(Grants, UnderAFullCapASenderAsksForAtMostHalfAMillisecondOfItAndOnlyWhenItWaits) {
  account_.idle_percent = 3;
  rounds_to_send(kFrames);
  EXPECT_LE(account_.granted, kFrames * kFrame + 5'000'000 + account_.unused);
  EXPECT_LE(account_.granted / account_.asks, 5'000'000);
  EXPECT_EQ(account_.waiting, 0);
}

TEST_F(Grants, APausedGuestDoesNotWaitForTheAnswerToABulkAsk) {
  spawn("sending", [pacer = pacer_]() -> Task<> { co_await pacer->acquire(kFrame); });
  run_until([&] { return account_.asks == 1; });
  pacer_->set_urgency(proto::AskGrant::PAUSED);
  run_until([&] { return account_.asks == 2; });
}

TEST_F(Grants, UnderAFullCapABulkSenderAsksForMoreOnlyAsItsBytesAreDelivered) {
  rounds_to_send(1);  // which tells it that the uplink is full
  const size_t asks = account_.asks;
  for (const size_t bytes : {kFrame, kFrame, 4 * kKiB})
    spawn("sending", [pacer = pacer_, bytes]() -> Task<> { co_await pacer->acquire(bytes); });
  run_until([&] { return account_.asks >= asks + 2; });
  EXPECT_EQ(account_.asked[asks + 1], 4 * kKiB) << "the second frame has waited, and the offer not";
  run_until([&] { return account_.asks >= asks + 3; });
}

TEST(GrantsInFlight, ReleasesWhatIsAcknowledgedOfAGrantAndKeepsTheHeadersOfTheRest) {
  struct Counter : net::Pacer {
    Task<size_t> acquire(size_t wanted) override { co_return wanted; }
    void delivered(size_t bytes, size_t, size_t) override { released += bytes; }
    void close() override {}
    size_t released = 0;
  } pacer;
  net::GrantsInFlight grants;
  grants.note_granted(1'066'000);
  grants.note_sent(1'000'000);
  grants.report({.acknowledged = 600'500, .segment_size = 1000}, pacer);
  EXPECT_EQ(grants.granted_bytes(), 399'500 + 400 * net::kPacketHeaders);
  EXPECT_EQ(pacer.released, 1'066'000 - grants.granted_bytes());
  grants.report({.acknowledged = 1'000'000, .segment_size = 1000}, pacer);
  EXPECT_EQ(pacer.released, 1'066'000);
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
    stock.note_answer(50ms, 0ms);
    stock.drop_expired(time);
    const size_t sent = stock.take(kEachMillisecond);
    stock.note_sent(sent, time);
    if (time >= Time(2s)) sent_in_third_second += sent;
    const size_t target = std::max<size_t>(stock.target(time), 4 * kFrame);  // one for each lane
    awaited += coming[time + 50ms] = target - std::min(target, stock.bytes() + awaited);
  }
  EXPECT_GT(sent_in_third_second, 900 * kEachMillisecond);
}

}  // namespace
}  // namespace gangway::rack

#include "rack/uplink.h"

#include "net/silence.h"
#include "support/members.h"

namespace gangway::rack {
namespace {

class UplinkTest : public testing::Test {
 protected:
  static constexpr uint64_t kGrant = 8 * kKiB;
  static constexpr uint64_t kOneGrantASecond = 8 * 12'000;

  ~UplinkTest() override { uplink_->stop(); }

  void start(int64_t term = 1) {
    members_.ledger.leaders["a"].set_term(term);
    if (term == 1) members_.ledger.holds["a"].set_is_complete(true);
    uplink_ = std::make_shared<Uplink>(leader_, members_.client_of(leader_), term,
                                       term > 1 ? std::optional(now()) : std::nullopt,
                                       members_.ledger.holds["a"]);
    spawn("leading", [uplink = uplink_] { return uplink->run(); });
  }
  net::ConnectionPtr connect(const std::string& host) {
    return result_of(leader_.dial(host, members_.host(host).address()));
  }
  // The answer appears when there is one: the bytes granted, or 0 for a refusal.
  std::shared_ptr<std::optional<uint64_t>> ask(const net::ConnectionPtr& asker) {
    auto answer = std::make_shared<std::optional<uint64_t>>();
    spawn("asking", [uplink = uplink_, asker, answer]() -> Task<> {
      proto::AskGrant request;
      request.set_bytes(kGrant);
      try {
        *answer = (co_await uplink->ask(request, asker)).bytes();
      } catch (const Error&) {
        *answer = 0;
      }
    });
    return answer;
  }
  // It asks again, as a host does, since a leader that is held up grants nothing.
  Task<proto::CallBytes> ask_for_call(net::ConnectionPtr asker, uint64_t out, uint64_t in) {
    proto::AskCallGrant call;
    call.mutable_bytes()->set_out(out);
    call.mutable_bytes()->set_in(in);
    for (int tries = 1;; ++tries) {
      const proto::CallBytes granted = co_await uplink_->ask(call, asker);
      if (granted.in() > 0 || tries == 20) co_return granted;
      co_await sleep(100ms);
    }
  }
  proto::Grant granted_to(const net::ConnectionPtr& asker) {
    proto::AskGrant request;
    request.set_bytes(kGrant);
    return result_of(uplink_->ask(request, asker));
  }
  static bool renews(Uplink& uplink, const proto::Grant& grant, const net::ConnectionPtr& asker) {
    proto::AskGrant request;
    request.set_bytes(grant.bytes());
    request.set_renews(true);
    return result_of(uplink.ask(request, asker)).bytes() > 0;
  }
  static proto::Holdings holdings(uint64_t held, uint64_t in_doubt = 0, int64_t term = 0) {
    proto::Holdings all;
    all.add_held()->set_bytes(held);
    all.set_in_doubt(in_doubt);
    all.set_term(term);
    return all;
  }
  // The bytes that the leader will leave room for after that time.
  uint64_t room_after(Duration time, Uplink::Direction direction = Uplink::kOut) const {
    Holds later = uplink_->holds(direction);
    later.advance(now() + time);
    return later.room();
  }
  double rate(Uplink::Direction direction = Uplink::kOut) const {
    return uplink_->budget(direction).bytes_per_second();
  }
  static uint64_t await(const std::shared_ptr<std::optional<uint64_t>>& answer) {
    run_until([&] { return answer->has_value(); });
    return **answer;
  }

  Members members_;
  net::Network& leader_ = members_.host("a1");
  std::shared_ptr<Uplink> uplink_;
};

TEST_F(UplinkTest, UnsettledGrantCountsUntilItsHolderIsGone) {
  start();
  uplink_->set_cap(kOneGrantASecond, true);
  const net::ConnectionPtr first = connect("a2");
  EXPECT_EQ(await(ask(first)), kGrant);
  const auto second = ask(connect("a3"));
  result_of(sleep(1500ms));
  EXPECT_FALSE(second->has_value());
  first->close("it has died");
  EXPECT_EQ(await(second), kGrant);
}

// A killed daemon's sockets are closed, but a frozen one's kernel goes on sending.
TEST_F(UplinkTest, RoomForASilentSendersBytesOutlastsTheirGrant) {
  start();
  uplink_->set_cap(100'000'000, true);
  const double full = rate();
  const std::array hosts{connect("a2"), connect("a3")};
  for (const net::ConnectionPtr& host : hosts) granted_to(host);
  hosts[0]->close("it has died");
  hosts[1]->close(std::string(net::kWasSilent) + "2 s");
  run_until([&] { return rate() == full - 2 * kGrant; });
  const Duration expired = net::grant_lifetime(leader_.failure_timeout()) + 2s;
  EXPECT_EQ(room_after(expired), kGrant);
  EXPECT_EQ(room_after(expired + net::kPatientTimeoutFactor * leader_.failure_timeout()), 0);
}

TEST_F(UplinkTest, NewLeaderLeavesRoomUntilAFrozenSendersReceiverHasGivenUp) {
  start();
  uplink_->set_cap(100'000'000, true);
  const double full = rate();
  for (const char* holder : {"a2", "b1"}) granted_to(connect(holder));
  start(2);
  uplink_->set_cap(100'000'000, true);
  const Duration timeout = leader_.failure_timeout();
  for (const Uplink::Direction way : {Uplink::kOut, Uplink::kIn}) {
    const Time closed =
        uplink_->begins() + net::grant_lifetime(timeout) + net::kPatientTimeoutFactor * timeout;
    EXPECT_GE(room_after(closed - now(), way), kGrant);
    EXPECT_EQ(room_after(closed - now(), way), full - rate(way));
    EXPECT_GT(rate(way), 0.98 * full);
    EXPECT_EQ(room_after(closed + 2s - now(), way), 0);
  }
}

TEST_F(UplinkTest, NewLeaderThatCannotReadWhoHoldsGrantsLeavesHalfAndTellsTheNext) {
  start();
  uplink_->set_cap(100'000'000, true);
  const double full = rate();
  uplink_->stop();
  members_.ledger.holds["a"].Clear();
  start(2);
  uplink_->set_cap(100'000'000, true);
  const net::ConnectionPtr host = connect("a2");
  uplink_->declare(holdings(0), host);
  granted_to(host);
  EXPECT_EQ(rate(), full / 2);
  EXPECT_FALSE(members_.ledger.holds["a"].is_complete());
}

TEST_F(UplinkTest, NewLeaderCountsWhatAHostDeclaresInPlaceOfItsLimit) {
  start();
  uplink_->set_cap(100'000'000, true);
  granted_to(connect("a2"));
  start(2);
  uplink_->set_cap(100'000'000, true);
  const net::ConnectionPtr host = connect("a2");
  uplink_->declare(holdings(kGrant), host);
  EXPECT_GT(room_after(900ms), 0) << "the rest may have crossed just before";
  EXPECT_EQ(room_after(1200ms), 0);
  host->close(std::string(net::kWasSilent) + "2 s");
  run_until([&] { return room_after(10s) > 0; });
  EXPECT_EQ(room_after(10s), kGrant);
}

TEST_F(UplinkTest, GrantToAHostThatDiedWhileWaitingIsNotLostForGood) {
  start();
  const net::ConnectionPtr dying = connect("a2");
  const auto unwanted = ask(dying);
  result_of(sleep(1ms));
  dying->close("it has died");
  uplink_->set_cap(kOneGrantASecond, true);
  await(unwanted);
  EXPECT_EQ(await(ask(connect("a3"))), kGrant);
}

TEST_F(UplinkTest, CallToTheLedgerWaitsForRoom) {
  start();
  const net::ConnectionPtr host = connect("a2");
  uplink_->set_cap(kOneGrantASecond, true);
  const net::ConnectionPtr sender = connect("a3");
  EXPECT_EQ(await(ask(sender)), kGrant);
  std::optional<proto::CallBytes> granted;
  spawn("asking", [&]() -> Task<> { granted = co_await ask_for_call(host, kGrant, 1); });
  result_of(sleep(100ms));
  EXPECT_FALSE(granted.has_value());
  sender->close("it has died");
  run_until([&] { return granted.has_value(); });
  EXPECT_EQ(granted->out(), kGrant);
}

TEST_F(UplinkTest, NewLeaderLeavesRoomForAStuckCallUntilItsHostSaysThatItHasEnded) {
  constexpr uint64_t kCall = 100 * kGrant;
  start();
  uplink_->set_cap(100'000'000, true);
  ASSERT_EQ(result_of(ask_for_call(connect("a2"), kCall, kCall)).in(), kCall);
  start(2);
  uplink_->set_cap(100'000'000, true);
  const auto least_room = [&] {
    return std::min(room_after(60s, Uplink::kOut), room_after(60s, Uplink::kIn));
  };
  EXPECT_GE(least_room(), kCall);
  const net::ConnectionPtr host = connect("a2");
  uplink_->declare(holdings(0, /*in_doubt=*/kCall), host);
  EXPECT_EQ(least_room(), kCall);
  uplink_->declare(holdings(0), host);
  EXPECT_EQ(room_after(2s, Uplink::kOut) + room_after(2s, Uplink::kIn), 0);
}

TEST_F(UplinkTest, RecordOfAFullRackWithLongNamesIsStored) {
  start();
  uplink_->set_cap(25'000'000'000, true);
  for (int host = 10; host < 50; ++host) {
    const auto asker = connect(fmt::format("{}{}", std::string(61, 'a'), host));
    ASSERT_EQ(result_of(ask_for_call(asker, kGrant, kGrant)).in(), kGrant);
  }
  EXPECT_TRUE(members_.ledger.holds["a"].is_complete());
}

TEST_F(UplinkTest, RoomForASilentHostsCallOutlastsItsGrant) {
  start();
  uplink_->set_cap(100'000'000, true);
  const net::ConnectionPtr host = connect("a2");
  result_of(ask_for_call(host, kGrant, 2 * kGrant));
  host->close(std::string(net::kWasSilent) + "2 s");
  run_until([&] { return room_after(60s) > 0; });
  EXPECT_EQ(room_after(60s, Uplink::kOut), kGrant);
  EXPECT_EQ(room_after(60s, Uplink::kIn), 2 * kGrant);
}

TEST_F(UplinkTest, CallGetsNothingThatTheLedgerHasNoLimitFor) {
  start();
  uplink_->set_cap(100'000'000, true);
  members_.ledger.stores_holds = false;
  proto::AskCallGrant call;
  call.mutable_bytes()->set_in(kGrant);
  EXPECT_EQ(result_of(uplink_->ask(call, connect("a2"))).in(), 0);
}

TEST_F(UplinkTest, IdleLeaderGrantsCallsAndNoReplyLargerThanASecondHolds) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, false);
  const net::ConnectionPtr host = connect("a2");
  run_until([&] { return !uplink_->is_stalled(); });
  run_until([&] { return uplink_->is_stalled(); });
  const proto::CallBytes granted = result_of(ask_for_call(host, kGrant, 8 * kMiB));
  EXPECT_EQ(granted.out(), kGrant);
  EXPECT_LT(8 * granted.in(), 100 * kOneGrantASecond);
}

TEST_F(UplinkTest, OverdueBytesThatAnEarlierLeaderGrantedAreChargedInBothRacks) {
  start(2);
  net::Network& other = members_.host("b1");
  members_.ledger.leaders["b"].mutable_record()->set_host("b1");
  members_.ledger.leaders["b"].mutable_record()->set_address(other.address());
  uint64_t& told = forever<uint64_t>(0);
  other.router().on<proto::ReleaseGrant>(net::Allow::kHosts,
                                         [&told](auto& report, net::Call&) -> Task<proto::Done> {
                                           told += report.extra();
                                           co_return proto::Done();
                                         });
  proto::ReleaseGrant report;
  report.set_to_rack("b");
  report.set_extra(10 * kGrant);
  uplink_->release(report, connect("a2"));
  ASSERT_GE(uplink_->budget(Uplink::kOut).total(), 10 * kGrant);
  run_until([&] { return told == 10 * kGrant; });
}

// Those bytes may cross at any moment, and their senders cannot reach the new leader.
TEST_F(UplinkTest, NewLeaderLeavesRoomForAllThatTheOldOneGrantedToStuckSenders) {
  constexpr uint64_t kCap = 50 * kOneGrantASecond;
  start();
  uplink_->set_cap(kCap, true);
  std::vector<std::shared_ptr<std::optional<uint64_t>>> stuck;
  for (int host = 0; host < 10; ++host) {
    const net::ConnectionPtr sender = connect(fmt::format("a1{}", host));
    for (int i = 0; i < 6; ++i) stuck.push_back(ask(sender));
  }
  await(stuck.front());
  const net::ConnectionPtr sender = connect("a2");

  start(2);
  uplink_->set_cap(kCap, true);
  uint64_t bytes = 0;
  for (uint64_t last = 0; now() < uplink_->begins() + 1s; last = await(ask(sender))) {
    bytes += last;
    proto::ReleaseGrant report;
    report.set_delivered(last);
    uplink_->release(report, sender);
  }
  for (const auto& answer : stuck) bytes += answer->value_or(0);
  EXPECT_LE(8 * bytes, kCap);
}

TEST_F(UplinkTest, HostHoldsNoMoreThanTheLedgerHasAsItsLimit) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  const net::ConnectionPtr sender = connect("a2");
  std::vector stuck{ask(sender)};
  await(stuck[0]);
  members_.ledger.stores_holds = false;
  const auto limit = [&] { return members_.ledger.holds["a"].hosts(0).bytes(); };
  while (stuck.size() < 10) stuck.push_back(ask(sender));
  ASSERT_LT(limit(), stuck.size() * kGrant);
  run_until([&] { return uplink_->budget(Uplink::kOut).total() >= stuck.size() * kGrant; });
  result_of(sleep(10ms));
  EXPECT_LE(kGrant * std::ranges::count_if(stuck, [](auto& answer) { return answer->has_value(); }),
            limit());

  members_.ledger.stores_holds = true;
  for (const auto& answer : stuck) EXPECT_EQ(await(answer), kGrant);
  EXPECT_GE(limit(), stuck.size() * kGrant);
}

TEST_F(UplinkTest, HostThatJoinsAgainTakesItsGrantsAlong) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  const net::ConnectionPtr first = connect("a2"), second = connect("a2");
  granted_to(first);
  uplink_->declare(holdings(kGiB), second);
  first->close(std::string(net::kWasSilent) + "2 s");
  result_of(sleep(10ms));
  EXPECT_EQ(room_after(0s), 0);
  second->close("it was cut off");
  run_until([&] { return room_after(0s) > 0; });
  EXPECT_EQ(room_after(0s), kGrant) << "no more than it was granted is believed";
}

TEST_F(UplinkTest, LeaderThatHasResignedOrIsReplacedRenewsNothing) {
  for (const bool resigns : {true, false}) {
    start();
    uplink_->set_cap(100 * kOneGrantASecond, true);
    const net::ConnectionPtr sender = connect("a2");
    const proto::Grant grant = granted_to(sender);
    resigns ? uplink_->stop_granting() : members_.ledger.leaders["a"].set_term(2);
    run_until([&] { return uplink_->is_stalled(); });
    EXPECT_FALSE(renews(*uplink_, grant, sender));
    uplink_->stop();
  }
}

TEST_F(UplinkTest, RackCannotTakeRoomByDeclaringGrantsThatItNeverGot) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  const net::ConnectionPtr liar = connect("c1");
  uplink_->declare(holdings(kGiB, kGiB), liar);
  EXPECT_EQ(room_after(0s, Uplink::kIn), 0);
  EXPECT_EQ(await(ask(connect("b1"))), kGrant);
}

TEST_F(UplinkTest, ReceivingLeaderKeepsRoomForTheMissingHostsOfARackThatHasANewLeader) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  uplink_->set_senders({"b"});
  const net::ConnectionPtr old = connect("b1");
  for (int i = 0; i < 3; ++i) granted_to(old);
  uplink_->declare(holdings(kGrant, /*in_doubt=*/kGrant, /*term=*/2), connect("b2"));
  EXPECT_EQ(room_after(60s, Uplink::kIn), kGrant);
  uplink_->declare(holdings(0, /*in_doubt=*/0, /*term=*/1), old);
  EXPECT_EQ(room_after(60s, Uplink::kIn), kGrant) << "a replaced leader is not believed";
}

TEST_F(UplinkTest, CallGetsNoGrantForMoreThanASecondHolds) {
  start();
  uplink_->set_cap(20 * kOneGrantASecond, true);
  const proto::CallBytes granted = result_of(ask_for_call(connect("a2"), 512 * kKiB, 1));
  EXPECT_GT(granted.out(), 0);
  // The host sends the request at the pace of what it holds, so no more may have been counted.
  EXPECT_LT(8 * uplink_->budget(Uplink::kOut).total(), 20 * kOneGrantASecond);
}

TEST_F(UplinkTest, LeaderThatCannotGrantSaysSo) {
  start();
  uplink_->stop_granting();
  proto::AskCallGrant call;
  call.mutable_bytes()->set_in(kGrant);
  EXPECT_EQ(result_of(uplink_->ask(call, connect("a2"))).in(), 0);
}

TEST_F(UplinkTest, RackWithNoPartInADrainCannotHoldOrBlockTheUplink) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  uplink_->set_senders({"b"});
  const net::ConnectionPtr stranger = connect("c1");
  EXPECT_EQ(await(ask(stranger)), kGrant);
  const uint64_t before = uplink_->budget(Uplink::kOut).total();
  proto::ReleaseGrant lie;
  lie.set_extra(kGiB);
  lie.set_returned(kGiB);
  uplink_->release(lie, stranger);
  EXPECT_LT(uplink_->budget(Uplink::kOut).total() - before, 50 * kGrant);
  for (int i = 0; i < 500; ++i) ask(stranger);
  const net::ConnectionPtr sender = connect("b1");
  for (int i = 0; i < 20; ++i) EXPECT_EQ(await(ask(sender)), kGrant);
}

TEST_F(UplinkTest, RackThatIsBeingDrainedCannotHoldOrBlockTheUplink) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  uplink_->set_senders({"b", "c"});
  const net::ConnectionPtr hostile = connect("c1");
  EXPECT_EQ(await(ask(hostile)), kGrant);
  for (const Uplink::Direction way : {Uplink::kIn, Uplink::kOut}) {
    const uint64_t before = uplink_->budget(way).total();
    proto::ReleaseGrant lie;
    way == Uplink::kIn ? lie.set_extra(kGiB) : lie.set_returned(kGiB);
    uplink_->release(lie, hostile);
    EXPECT_LT(uplink_->budget(way).total() - before, 50 * kGrant);
  }
  for (int i = 0; i < 500; ++i) ask(hostile);
  const net::ConnectionPtr sender = connect("b1");
  for (int i = 0; i < 20; ++i) EXPECT_EQ(await(ask(sender)), kGrant);
}

TEST_F(UplinkTest, HostOfTheRackHoldsOnlyItsShareOnAllItsConnections) {
  start();
  uplink_->set_cap(100 * kOneGrantASecond, true);
  const std::array hoarder{connect("a2"), connect("a2")};
  std::vector<std::shared_ptr<std::optional<uint64_t>>> answers(500);
  for (size_t i = 0; i < answers.size(); ++i) answers[i] = ask(hoarder[i % 2]);
  const net::ConnectionPtr neighbour = connect("a3");
  for (int i = 0; i < 10; ++i) EXPECT_EQ(await(ask(neighbour)), kGrant);

  const auto granted = [&] {
    return std::ranges::count_if(answers, [](auto& answer) { return answer->has_value(); });
  };
  const auto before = granted();
  EXPECT_LT(before * kGrant, uplink_->budget(Uplink::kOut).bytes_per_second() / 4);
  proto::ReleaseGrant release;
  release.set_delivered(kGrant);
  uplink_->release(release, hoarder[0]);
  run_until([&] { return granted() == before + 1; });
}

TEST_F(UplinkTest, HostThatReportsEndlessBytesDoesNotStopItsNeighbour) {
  start();
  uplink_->set_cap(200 * kOneGrantASecond, true);
  const net::ConnectionPtr liar = connect("a2");
  const net::ConnectionPtr neighbour = connect("a3");
  proto::ReleaseGrant of_pages;
  of_pages.set_extra(kGiB);
  proto::ReleaseCall of_calls;
  of_calls.mutable_extra()->set_out(kGiB);
  const auto lie = [&] {
    uplink_->release(of_pages, liar);
    uplink_->release(of_calls, liar);
  };
  lie();
  for (int i = 0; i < 10; ++i) {
    run_until([&, answer = ask(neighbour)] {
      lie();
      return *answer == kGrant;
    });
  }
}

// Otherwise an honest host on a lossy path could come to report more than is believed.
TEST(HostSharesTest, HostThatHasSentMuchWithoutAGrantWaitsForItsNext) {
  HostShares shares;
  constexpr uint64_t kRate = 10 * kMiB;
  const Time reported = now();
  EXPECT_EQ(shares.believe("a2", false, kRate / 2, kRate), kRate / 2);
  result_of(shares.await_room("a2", HostShares::kPages, kKiB, false, kRate));
  EXPECT_GT(now() - reported, 900ms);
}

TEST_F(UplinkTest, HostThatKeepsTheGrantsOfItsCallsDoesNotStopItsNeighbour) {
  start();
  uplink_->set_cap(200 * kOneGrantASecond, true);
  const net::ConnectionPtr hoarder = connect("a2");
  const net::ConnectionPtr neighbour = connect("a3");
  EXPECT_EQ(await(ask(neighbour)), kGrant);
  proto::AskCallGrant call;
  call.mutable_bytes()->set_out(kGrant);
  call.set_urgent(true);
  for (int i = 0; i < 500; ++i) {
    spawn("asking",
          [uplink = uplink_, call, hoarder]() -> Task<> { co_await uplink->ask(call, hoarder); });
  }
  for (int i = 0; i < 10; ++i) EXPECT_EQ(await(ask(neighbour)), kGrant);
}

TEST_F(UplinkTest, HostWhoseAsksAreAllUrgentLeavesItsNeighbourAShare) {
  start();
  uplink_->set_cap(200 * kOneGrantASecond, true);
  const auto use_up = [&](const net::ConnectionPtr& asker, proto::AskGrant::Urgency urgency,
                          int& grants) {
    spawn("sending", [uplink = uplink_, asker, urgency, &grants]() -> Task<> {
      proto::AskGrant request;
      request.set_bytes(kGrant);
      request.set_urgency(urgency);
      proto::ReleaseGrant release;
      release.set_delivered(kGrant);
      for (; !co_await try_await(uplink->ask(request, asker)); ++grants)
        uplink->release(release, asker);
    });
  };
  int& urgent = forever<int>(0);
  int& ordinary = forever<int>(0);
  const net::ConnectionPtr greedy = connect("a2");
  const net::ConnectionPtr neighbour = connect("a3");
  for (int i = 0; i < 100; ++i) use_up(greedy, proto::AskGrant::PAUSED, urgent);
  use_up(neighbour, proto::AskGrant::BULK, ordinary);
  run_until([&] { return ordinary >= 60; });
  EXPECT_LT(urgent, 60 * ordinary) << "by their turns alone, it is over 150 to one";
}

TEST_F(UplinkTest, AskForItsOwnRackIsNotPassedOn) {
  start();
  members_.ledger.leaders["a"].mutable_record()->set_host("a1");
  members_.ledger.leaders["a"].mutable_record()->set_address(leader_.address());
  proto::AskGrant request;
  request.set_to_rack("a");
  EXPECT_THAT([&] { result_of(uplink_->ask(request, connect("a2"))); },
              Fails(Error::kInvalid, "no other rack"));
}

TEST_F(UplinkTest, ReplacedLeaderGrantsNothingOnceItsSuccessorMay) {
  start();
  uplink_->set_cap(1'000'000'000, true);
  const net::ConnectionPtr asker = connect("a2");
  EXPECT_EQ(await(ask(asker)), kGrant);

  const std::shared_ptr<Uplink> old = uplink_;
  start(2);
  uplink_->set_cap(1'000'000'000, true);
  EXPECT_EQ(await(ask(asker)), kGrant);
  EXPECT_TRUE(old->is_stalled());
}

}  // namespace
}  // namespace gangway::rack

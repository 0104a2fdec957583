// A host that takes the place of a silent leader grants only when that one no longer can. Only
// lower bounds are put on times, so a slow machine fails nothing.
#include "rack/member.h"

#include "proto/leaders.pb.h"
#include "support/members.h"

namespace gangway::rack {
namespace {

using proto::ElectLeader;

// For how long a leader may grant after it has asked to be confirmed.
constexpr Duration kConfirmationLasts = 1200ms;

// The test plays the first leader.
class Succession : public testing::Test {
 protected:
  Succession() {
    leader_.router().on<proto::Join>(net::Allow::kOwnRack,
                                     [gone = gone_](auto&, net::Call& call) -> Task<proto::Done> {
                                       if (*gone) throw Error(Error::kConflict, "it is gone");
                                       proto::RackView view;
                                       proto::Gang& gang = *view.add_gangs();
                                       gang.set_id("gang");
                                       gang.set_fingerprint_bytes(8);
                                       call.connection->tell(view);
                                       co_return proto::Done();
                                     });
    ask_ledger(ElectLeader::TAKE, 0);
    spawn("taking part", member_.run());
    run_until([&] { return !member_.view().gangs().empty(); });
  }

  void ask_ledger(ElectLeader::Action action, int64_t term = 1) {
    ElectLeader request;
    request.set_action(action);
    request.set_term(term);
    request.set_address(leader_.address());
    result_of(ledger_.elect_leader(request, 60s));
  }
  // Returns until when the leader may grant.
  Time confirm_leader() {
    const Time asked = now();
    ask_ledger(ElectLeader::CONFIRM);
    return asked + kConfirmationLasts;
  }
  void lull() {
    member_.leader()->on_peer_quiet();
    run_until([&] { return members_.ledger.takeover_notices["a"] != 0; });
  }
  void lull_for_long() {
    lull();
    result_of(sleep(kConfirmationLasts + 300ms));
  }

  // Returns when the successor first grants.
  Time replace_leader() {
    *gone_ = true;
    member_.leader()->close("it was silent");
    run_until([&] { return members_.ledger.leaders["a"].term() > 1 && member_.leader(); });
    proto::SyncRack sync_request;
    sync_request.set_cap_bits_per_second(1'000'000'000);
    members_.sync_rack("a", sync_request);
    result_of(member_.leader()->call<proto::Grant>(proto::AskGrant(), 60s));
    return now();
  }

  Members members_;
  net::Network& leader_ = members_.host("a1");
  ledger::Client& ledger_ = members_.client_of(leader_);
  Member& member_ = members_.member("a2");
  const std::shared_ptr<bool> gone_ = std::make_shared<bool>(false);
};

TEST_F(Succession, WaitsOutALeaderThatWasNeverChallenged) {
  const Time may_grant_until = confirm_leader();
  EXPECT_GT(replace_leader(), may_grant_until);
}

TEST_F(Succession, WaitsOutALeaderThatWasConfirmedJustBeforeTheTakeoverNotice) {
  const Time may_grant_until = confirm_leader();
  lull();
  EXPECT_GT(replace_leader(), may_grant_until);
}

TEST_F(Succession, WaitsOutALeaderThatHasAnsweredTheTakeoverNotice) {
  lull_for_long();
  const Time may_grant_until = confirm_leader();
  EXPECT_GT(replace_leader(), may_grant_until);
}

TEST_F(Succession, DoesNotTakeAnothersTakeoverNoticeForItsOwnEarlierOne) {
  lull_for_long();
  const Time may_grant_until = confirm_leader();
  ask_ledger(ElectLeader::GIVE_NOTICE);
  EXPECT_GT(replace_leader(), may_grant_until);
}

TEST_F(Succession, CountsFromItsLatestTakeoverNotice) {
  lull_for_long();
  const Time may_grant_until = confirm_leader();
  lull();
  EXPECT_GT(replace_leader(), may_grant_until);
}

TEST_F(Succession, ALeaderThatHasIgnoredANoticeIsNotDialledAgain) {
  lull();
  result_of(sleep(kConfirmationLasts * 2 / 3));
  member_.leader()->close("it was silent");
  run_until([&] { return member_.leader() != nullptr; });
  EXPECT_EQ(member_.leader()->peer().name, "a2");
}

TEST_F(Succession, ADeposedLeaderIsNotJoinedAgainWhileTheLedgersCacheStillNamesIt) {
  members_.ledger.cached_leader = members_.ledger.leaders["a"];
  proto::LeaveLeader order;
  order.set_host("a1");
  order.set_term(1);
  const auto connection = result_of(members_.control.shared("a2", member_.network().address()));
  result_of(connection->call<proto::Done>(order));
  run_until([&] { return member_.leader() != nullptr; });
  EXPECT_EQ(member_.leader()->peer().name, "a2");
}

TEST_F(Succession, DoesNotWaitAgainAfterATakeoverNoticeHasStoodForLong) {
  lull();
  ask_ledger(ElectLeader::LOOK);  // by when the member too has had its answer
  lull_for_long();                // the same one still stands
  replace_leader();
  EXPECT_THAT(members_.log.text(), testing::HasSubstr("granting in 0 ms"));
}

TEST(Leader, KeepsToTheLowestCapOnceItHasLostTheCoordinator) {
  constexpr uint64_t kAsked = 64 * kKiB;  // which is more than one grant of that cap
  Members members;
  net::Network& network = members.join({"a1", net::Identity::Role::kHost, "a"}, 2s);
  auto& member =
      forever<Member>(network, members.client_of(network), [] { return proto::HostHealth(); });
  spawn("taking part", member.run());
  run_until([&] { return member.leader() != nullptr; });
  const auto granted = [&] {
    proto::AskGrant request;
    request.set_bytes(kAsked);
    proto::ReleaseGrant report;
    report.set_delivered(result_of(member.leader()->call<proto::Grant>(request)).bytes());
    member.leader()->tell(report);
    return report.delivered();
  };
  proto::SyncRack sync_request;
  sync_request.set_cap_bits_per_second(1'000'000'000);
  members.sync_rack("a", sync_request);
  EXPECT_EQ(granted(), kAsked);
  members.control.disconnect_shared("a1", member.network().address(), "it is cut off");
  result_of(sleep(5s));  // when the coordinator gives up
  EXPECT_LT(granted(), kAsked);
  members.sync_rack("a", sync_request);
  EXPECT_EQ(granted(), kAsked);
}

}  // namespace
}  // namespace gangway::rack

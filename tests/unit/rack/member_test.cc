// A host that takes the place of a silent lead grants only when that one no longer can. Only lower
// bounds are put on times, so a slow machine fails nothing.
#include "rack/member.h"

#include "support/members.h"

namespace gangway::rack {
namespace {

using proto::ContestLead;

// For how long a lead may grant after it has asked to be confirmed.
constexpr Duration kConfirmationLasts = 1200ms;

// The test plays the first lead.
class Succession : public testing::Test {
 protected:
  Succession() {
    lead_.router().on<proto::Join>(net::Allow::kOwnRack,
                                   [gone = gone_](auto&, net::Call& call) -> Task<proto::Done> {
                                     if (*gone) throw Error(Error::kConflict, "it is gone");
                                     proto::RackView view;
                                     proto::Gang& gang = *view.add_gangs();
                                     gang.set_id("gang");
                                     gang.set_name_bytes(8);
                                     call.connection->tell(view);
                                     co_return proto::Done();
                                   });
    ask_ledger(ContestLead::TAKE, 0);
    spawn("taking part", member_.run());
    run_until([&] { return !member_.view().gangs().empty(); });
  }

  void ask_ledger(ContestLead::Action action, int64_t term = 1) {
    ContestLead request;
    request.set_action(action);
    request.set_term(term);
    request.set_address(lead_.address());
    result_of(ledger_.contest_lead(request, 60s));
  }
  // Returns until when the lead may grant.
  Time confirm_lead() {
    const Time asked = now();
    ask_ledger(ContestLead::CONFIRM);
    return asked + kConfirmationLasts;
  }
  void lull() {
    member_.lead()->on_lull();
    run_until([&] { return members_.ledger.challenges["a"] != 0; });
  }
  void lull_for_long() {
    lull();
    result_of(sleep(kConfirmationLasts + 300ms));
  }

  // Returns when the successor first grants.
  Time replace_lead() {
    *gone_ = true;
    member_.lead()->close("it was silent");
    run_until([&] { return members_.ledger.leads["a"].term() > 1 && member_.lead(); });
    proto::Direct direct;
    direct.set_cap_bits_per_second(1'000'000'000);
    members_.direct("a", direct);
    result_of(member_.lead()->call<proto::Grant>(proto::AskGrant(), 60s));
    return now();
  }

  Members members_;
  net::Network& lead_ = members_.host("a1");
  ledger::Client& ledger_ = members_.client_of(lead_);
  Member& member_ = members_.member("a2");
  const std::shared_ptr<bool> gone_ = std::make_shared<bool>(false);
};

TEST_F(Succession, WaitsOutALeadThatWasNeverChallenged) {
  const Time may_grant_until = confirm_lead();
  EXPECT_GT(replace_lead(), may_grant_until);
}

TEST_F(Succession, WaitsOutALeadThatWasConfirmedJustBeforeTheChallenge) {
  const Time may_grant_until = confirm_lead();
  lull();
  EXPECT_GT(replace_lead(), may_grant_until);
}

TEST_F(Succession, WaitsOutALeadThatHasAnsweredTheChallenge) {
  lull_for_long();
  const Time may_grant_until = confirm_lead();
  EXPECT_GT(replace_lead(), may_grant_until);
}

TEST_F(Succession, DoesNotTakeAnothersChallengeForItsOwnEarlierOne) {
  lull_for_long();
  const Time may_grant_until = confirm_lead();
  ask_ledger(ContestLead::CHALLENGE);
  EXPECT_GT(replace_lead(), may_grant_until);
}

TEST_F(Succession, CountsFromItsLatestChallenge) {
  lull_for_long();
  const Time may_grant_until = confirm_lead();
  lull();
  EXPECT_GT(replace_lead(), may_grant_until);
}

TEST_F(Succession, DoesNotWaitAgainAfterAChallengeHasStoodForLong) {
  lull();
  ask_ledger(ContestLead::LOOK);  // by when the member too has had its answer
  lull_for_long();                // the same one still stands
  replace_lead();
  EXPECT_THAT(members_.log.text(), testing::HasSubstr("granting in 0 ms"));
}

}  // namespace
}  // namespace gangway::rack

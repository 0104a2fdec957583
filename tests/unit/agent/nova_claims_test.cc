#include "agent/nova/claims.h"
#include "agent/nova/needs.h"
#include "ledger/rules/domains.h"
#include "support/scratch.h"
#include "support/waiting.h"

namespace gangway::agent {
namespace {

using proto::NovaClaim;
using Change = proto::ChangeNovaClaim;

const std::string kUuid = "cb5c8667-4398-46a9-9fb0-da659767b37b";

class NovaClaimsTest : public testing::Test {
 protected:
  NovaClaimsTest() {
    restart();
    EXPECT_EQ(tell(Change::OPEN), NovaClaim::OPEN);
  }

  void restart() {
    const auto ask = [this](std::string) -> Task<proto::NovaKeeper> {
      if (!keeper_) throw Error(Error::kUnknown, "the ledger is down");
      co_return *keeper_;
    };
    claims_.emplace(scratch_ / "", NovaClaims::Host{[this](auto&) { return is_fenced_; }, ask});
  }
  NovaClaims::State tell(Change::Action action, uint64_t id = 1) {
    Change change;
    change.set_action(action);
    change.mutable_claim()->set_id(id);
    change.mutable_claim()->set_uuid(kUuid);
    change.mutable_claim()->set_destination("h2");
    change.mutable_claim()->set_nova_destination("compute2");
    return result_of(claims_->change(change)).state();
  }
  bool bind(const char* migration = "m", const char* to = "compute2") {
    return result_of(claims_->bind(kUuid, migration, to));
  }
  void prepare() {
    EXPECT_TRUE(bind());
    result_of(claims_->make_ready(kUuid, "m", "<here/>", "<there/>"));
  }
  auto take(const char* to = "h2") { return result_of(claims_->take(kUuid, to)); }
  NovaClaims::State state() { return result_of(claims_->wait(kUuid, "m", NovaClaim::OPEN, now())); }
  void lapse() { result_of(claims_->end_lapsed(now() + 1h)); }

  Scratch scratch_;
  bool is_fenced_ = false;
  std::optional<proto::NovaKeeper> keeper_;
  std::optional<NovaClaims> claims_;
};

TEST_F(NovaClaimsTest, IsBoundToOneMigrationAndOneDestination) {
  EXPECT_FALSE(bind("others", "compute3"));
  EXPECT_THAT([&] { take(); }, Fails(Error::kConflict, "Nova has not prepared h2"));
  prepare();
  restart();
  EXPECT_TRUE(bind());
  EXPECT_FALSE(bind("later"));
  EXPECT_THROW(take("h3"), Error);
  EXPECT_THAT([&] { tell(Change::OPEN, 2); }, Fails(Error::kConflict, "its last migration"));
  EXPECT_EQ(tell(Change::CANCEL, 2), NovaClaim::NONE);
  EXPECT_EQ(take()->destination_xml, "<there/>");
}

TEST_F(NovaClaimsTest, ServesOnlyOneMove) {
  prepare();
  auto use = take();
  EXPECT_THROW(take(), Error);
  use.reset();
  result_of(claims_->note_outcome(kUuid, false));
  EXPECT_THROW(take(), Error);
}

TEST_F(NovaClaimsTest, IsNotOpenedWhileItsInstanceHasAnOrder) {
  result_of(claims_->set_busy({kUuid}));
  EXPECT_EQ(tell(Change::OPEN), NovaClaim::OPEN);  // a repeat
  EXPECT_THAT([&] { tell(Change::OPEN, 2); }, Fails(Error::kConflict, "Nova is busy with it"));
  result_of(claims_->set_busy({}));
  EXPECT_EQ(tell(Change::OPEN, 2), NovaClaim::OPEN);
}

TEST_F(NovaClaimsTest, TellsTheArrivalAndThenTheOutcomeOnceTheMoveFileHasGone) {
  prepare();
  take()->note_arrival();
  is_fenced_ = true;
  result_of(claims_->note_outcome(kUuid, true));
  EXPECT_EQ(state(), NovaClaim::ARRIVED);
  restart();
  is_fenced_ = false;
  lapse();
  EXPECT_EQ(tell(Change::RELEASE), NovaClaim::MOVED);
  EXPECT_EQ(state(), NovaClaim::MOVED);
  EXPECT_THROW(take(), Error);
  result_of(claims_->end(kUuid, "m"));
  restart();
  EXPECT_TRUE(claims_->guests().empty());
}

TEST_F(NovaClaimsTest, NothingButItsMoveDecidesAClaimThatIsInUse) {
  prepare();
  keeper_.emplace();
  auto use = take();
  EXPECT_EQ(tell(Change::WITHDRAW), NovaClaim::READY);
  EXPECT_EQ(use->reason, "");
  result_of(claims_->abort(kUuid, "m"));
  EXPECT_EQ(use->reason, "its migration was aborted through Nova");
  is_fenced_ = true;
  use.reset();
  restart();
  lapse();
  EXPECT_THROW(result_of(claims_->end(kUuid, "m")), Error);
  EXPECT_EQ(tell(Change::CANCEL), NovaClaim::READY);
  result_of(claims_->note_outcome(kUuid, false));
  is_fenced_ = false;
  EXPECT_EQ(state(), NovaClaim::CANCELLED);
}

TEST_F(NovaClaimsTest, AWithdrawnClaimKeepsNovaFromMigratingByItself) {
  EXPECT_EQ(tell(Change::WITHDRAW), NovaClaim::STAYED);
  prepare();
  EXPECT_EQ(state(), NovaClaim::STAYED);
  EXPECT_THROW(take(), Error);
}

TEST_F(NovaClaimsTest, AnUnusedClaimLapsesWithoutTheControlHosts) {
  prepare();
  lapse();
  EXPECT_EQ(state(), NovaClaim::STAYED);
}

TEST_F(NovaClaimsTest, AsksTheLedgerIfItsFilesAreLost) {
  prepare();
  scratch_.write(kUuid, "\xff\xff garbage");
  restart();
  lapse();
  keeper_.emplace().set_is_moving(true);
  lapse();
  EXPECT_EQ(state(), NovaClaim::READY);
  keeper_.emplace().set_moved_to("h2");
  result_of(claims_->end_lapsed(now()));
  EXPECT_EQ(state(), NovaClaim::MOVED);
}

TEST_F(NovaClaimsTest, HasNoOutcomeIfTheLedgerDoesNotKnowItsMigration) {
  prepare();
  take();
  keeper_.emplace();
  lapse();
  EXPECT_EQ(state(), NovaClaim::NONE);
}

TEST(NovaNeeds, APlanAsksOnlyForWhatNovaDoesNotPrepare) {
  proto::GuestDefinition guest;
  guest.set_tenant("p");
  guest.mutable_libvirt()->add_seen(1);
  guest.mutable_libvirt()->set_uuid("u");
  guest.mutable_libvirt()->set_manager(ledger::kNova);
  for (const char* need : {"bridge qbr1", "storage id /nova/u", "storage id /dev/sdb",
                           "write /dev/sdb", "read /nova/_base/a", "file /usr/bin/kvm",
                           "use devices/interface[ethernet]", "use interface/script"})
    guest.mutable_libvirt()->add_needs(need);
  const nova::HostSettings isolating{.isolated_projects = {"p"}}, sharing;
  describe_for_nova(guest, isolating, /*has_driver=*/false);
  EXPECT_TRUE(guest.isolated());
  EXPECT_THAT(ledger::why_it_must_stay(guest), testing::StartsWith("OpenStack Nova manages it"));
  describe_for_nova(guest, isolating, /*has_driver=*/true);
  EXPECT_EQ(ledger::why_it_must_stay(guest), "");
  EXPECT_TRUE(guest.libvirt().seen().empty());
  EXPECT_THAT(guest.libvirt().needs(),
              testing::ElementsAre("storage id /nova/u", "file /usr/bin/kvm",
                                   "use interface/script", "driver", "isolation p"));
  EXPECT_EQ(why_unmet_for_nova("isolation p", &isolating, true), "");
  EXPECT_THAT(*why_unmet_for_nova("isolation p", &sharing, true),
              testing::HasSubstr("not isolate"));
  EXPECT_EQ(why_unmet_for_nova("driver", nullptr, false), "has no [nova] in its configuration");
}

}  // namespace
}  // namespace gangway::agent

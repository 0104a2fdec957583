#include "control/recover/old_domains.h"
#include "control/restore/accept_store.h"

#include "control/coordinator/reconciler.h"
#include "fixture.h"
#include "ledger/rules/upgrade.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

// Both hosts stay away, so their verdicts wait.
class OldDomainsTest : public CoordinatorTest {
 protected:
  static constexpr char kOwner[] = "r2-h02", kFormer[] = "r3-h02";

  ledger::Ledger& ledger() { return control_->ledger; }

  static proto::GuestRecord domain(uint64_t life) {
    proto::GuestRecord guest;
    guest.mutable_definition()->set_name(fmt::format("db-{}", life));
    guest.mutable_definition()->mutable_libvirt()->set_uuid(std::to_string(life));
    guest.set_owner(kOwner);
    guest.set_first_instance(life);
    return guest;
  }
  // As an old release left a domain that it had taken from kFormer.
  Task<> put(std::vector<proto::GuestRecord> guests, std::string more_fields = "") {
    for (const char* host : {kOwner, kFormer}) co_await go_away(host);
    etcd::Transaction all;
    for (const proto::GuestRecord& guest : guests) {
      all.writes[ledger().guests.key(guest.definition().name())] =
          guest.SerializeAsString() + more_fields;
      all.writes[fmt::format("/gangway/leftovers/{}/{:016x}", kFormer, guest.first_instance())] =
          "\x08\x01";
    }
    co_await store_.etcd().transact(all, kTimeout);
    co_await coordinator().catch_up();
  }
  const proto::MoveRecord* verdict(const std::string& host, uint64_t life) {
    return ledger().moves.find(ledger::move_name(ledger::upgrade_move_id(host, life)));
  }
};

TEST_F(OldDomainsTest, MoreThanOneTransactionHoldsAreAllConverted) {
  test([&]() -> Task<> {
    constexpr uint64_t kDomains = 200;
    std::vector<proto::GuestRecord> some;
    for (uint64_t life = 1; life <= kDomains; ++life) {
      some.push_back(domain(life));
      if (some.size() == 50) co_await put(std::exchange(some, {}));
    }
    co_await depose();
    for (const char* host : {kOwner, kFormer}) {
      EXPECT_EQ(ledger().unsettled_moves_of(host).size(), kDomains);
      EXPECT_EQ(verdict(host, kDomains)->domain().keeper(), kOwner);
    }
    EXPECT_EQ(ledger().guests.all().size(), 12) << "the emulated guests stay";
    EXPECT_TRUE((co_await drain("r1")).safe_to_switch_off());
    EXPECT_EQ(events("upgrade") + events("stranded"), 0);
  });
}

TEST_F(OldDomainsTest, NothingIsConvertedUntilEveryControlHostAnswersInThisProtocol) {
  test([&]() -> Task<> {
    std::vector<proto::GuestRecord> one{domain(1)};
    co_await put(one);
    int tries = 0;
    const OtherControls others = [&]() -> std::map<std::string, std::string> {
      EXPECT_EQ(verdict(kOwner, 1), nullptr);
      if (++tries == 1) return {{"unpublished", ""}};
      if (tries == 2) return {{"silent", store_.address(21001)}};
      return {{control_->network.identity().name, store_.address(21000)}};
    };
    co_await convert_old_domains(coordinator().reconciler()->cluster, others);
    EXPECT_EQ(tries, 3);
    EXPECT_NE(verdict(kOwner, 1), nullptr);
  });
}

TEST_F(OldDomainsTest, NoHostGetsAVerdictOnADomainThatIsInDoubt) {
  test([&]() -> Task<> {
    std::vector<proto::OldDomainRecord> lost(2);
    lost[0].set_also_runs_on("r1-h01");
    lost[1].mutable_restart()->set_origin(3);
    std::vector<proto::GuestRecord> kept(3);
    kept[0].set_state(proto::GuestRecord::BOOTING);
    kept[1].set_state(proto::GuestRecord::DELETING);
    kept[2].mutable_restart()->mutable_from_backup();
    std::vector<std::string> doubts{"\xff"};  // which makes it unreadable
    for (const auto& each : lost) doubts.push_back(each.SerializeAsString());
    for (const auto& each : kept) doubts.push_back(each.SerializeAsString());
    for (size_t i = 0; i < doubts.size(); ++i)
      co_await put(std::vector(1, domain(i + 1)), doubts[i]);
    co_await depose();
    EXPECT_TRUE(ledger().moves.all().empty());
    EXPECT_EQ(events("upgrade"), doubts.size() - 1);
  });
}

TEST_F(OldDomainsTest, AnOldMoveIsRefusedAndANewOneIsNot) {
  test([&]() -> Task<> {
    std::vector<proto::GuestRecord> one{domain(1)};
    one[0].mutable_uncommitted()->set_awaits_arrival(true);
    one[0].mutable_uncommitted()->mutable_move()->set_id(2);
    co_await put(one);
    EXPECT_EQ(co_await failure_of(refuse_old_moves(coordinator().records())), Error::kInvalid);
    one[0].set_first_instance(2);
    co_await put(one);
    co_await refuse_old_moves(coordinator().records());
  });
}

TEST_F(OldDomainsTest, AnOldMoveInABackupIsDroppedWithoutAVerdict) {
  test([&]() -> Task<> {
    std::vector<proto::GuestRecord> two{domain(1), domain(2)};
    two[0].mutable_move()->set_id(3);
    two[1].mutable_uncommitted()->set_awaits_arrival(true);
    two[1].mutable_uncommitted()->mutable_move()->set_id(4);
    co_await store_.put(std::string(etcd::kRestoredKey), "");
    co_await put(two);
    co_await depose();
    EXPECT_EQ(ledger().guests.all().size(), 12) << "the emulated guests stay";
    EXPECT_TRUE(ledger().moves.all().empty());
    EXPECT_EQ(events("upgrade"), 2);
  });
}

TEST_F(OldDomainsTest, TheVerdictsOfABackupAreNotAccepted) {
  test([&]() -> Task<> {
    co_await put(std::vector(1, domain(1)));
    co_await depose();
    EXPECT_NE(verdict(kOwner, 1), nullptr);
    proto::DisputeRecord dispute;
    *dispute.mutable_mark() = ledger::stamp_for(ledger(), "any", {}).latest();
    dispute.mutable_mark()->set_revision(9000);
    co_await store_.put(ledger().disputes.key(kFormer), dispute.SerializeAsString());
    api::AcceptStore request;
    request.set_store_id(fmt::format("{:016x}", ledger().lineage.latest().store()));
    co_await accept_store(coordinator(), request, "ada");
    EXPECT_TRUE(ledger().moves.all().empty());
  });
}

}  // namespace
}  // namespace gangway::control

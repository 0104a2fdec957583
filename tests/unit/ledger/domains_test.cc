#include "ledger/rules/domains.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/names.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/handover.h"
#include "ledger/rules/uncommitted.h"
#include "proto/domains.pb.h"
#include "support/scratch.h"

namespace gangway::ledger {
namespace {

using proto::ChangeGuest;
using proto::GuestRecord;

using proto::MoveRecord;

template <typename Message>
Message with(Message message, const std::string& text) {
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &message));
  return message;
}

constexpr char kHandOver[] = "hand_over { id: 2 boot_id: 'boot' }";
constexpr char kChecked[] = "checked { id: 2 check: CHECKED }";

std::string open(const std::string& more = "") {
  const auto usual = with(ChangeGuest(), R"(open {
      id: 2 instance: 1 destination: 'b' saved: '\n\003xml' definition {
        name: 'g' memory_bytes: 4096
        libvirt { uuid: '00000000-0000-0000-0000-000000000001' name: 'g' } } })");
  return with(usual, "open { " + more + " }").DebugString();
}

std::string report(const std::string& what, const std::string& boot_id = "boot") {
  return fmt::format("report {{ what: {} instance: 2 boot_id: '{}' }}", what, boot_id);
}

// The store, as far as it concerns the domain g, which moves from a to b.
class DomainMove : public testing::Test {
 protected:
  void write(const Effect& made) {
    const Effect effect = with_verdict(made);
    if (effect.guest || effect.remove) guest_ = effect.guest;
    if (effect.move) moves_[effect.move->id()] = *effect.move;
    if (effect.saved_domain) ASSERT_TRUE(saved_.ParseFromString(*effect.saved_domain));
  }
  std::optional<GuestRecord> by(const std::string& caller, const std::string& text) {
    const auto change = with(ChangeGuest(), "guest: 'g' " + text);
    const auto decided = moves_.find(move_named_by(change));
    const auto answer = apply_to_domain(
        guest_ ? &*guest_ : nullptr, decided != moves_.end() ? &decided->second : nullptr, change,
        {.caller = caller,
         .caller_boot_id = "boot",
         .drain_running = true,
         .unix_ms = 7,
         .is_ordered = is_ordered_});
    if (!answer) return std::nullopt;
    write(answer->effect);
    return answer->record;
  }
  Verdict told(const std::string& host, uint64_t move = 2) {
    return verdict_of(by(host, fmt::format("confirm {{ move: {} }}", move)), host, MoveId{move});
  }
  void hand_over() {
    by("a", open());
    by("b", kHandOver);
  }

  bool is_ordered_ = true;
  std::optional<GuestRecord> guest_;
  std::map<uint64_t, MoveRecord> moves_;
  proto::SavedDomain saved_;
};

TEST_F(DomainMove, HasARecordOnlyFromItsOpeningToItsCommit) {
  by("a", open());
  EXPECT_EQ(told("b"), Verdict::kOpen);
  by("b", "hand_over { id: 2 boot_id: 'boot' image { wanted: 'b' restorable: true } }");
  EXPECT_FALSE(guest_->has_image());
  by("a", kChecked);
  EXPECT_EQ(told("a"), Verdict::kHandedOver);
  by("b", report("RESUMED"));
  EXPECT_FALSE(guest_);
  EXPECT_EQ(moves_[2].outcome(), MoveRecord::COMMITTED);
  EXPECT_EQ(told("a"), Verdict::kLost);
  EXPECT_EQ(told("b"), Verdict::kWon);
  EXPECT_EQ(told("c"), Verdict::kUnknown);
  EXPECT_EQ(saved_.xml(), "xml");
  EXPECT_EQ(saved_.saved_unix_ms(), 7);
}

TEST_F(DomainMove, NeedsAnOrderToStoreAnything) {
  is_ordered_ = false;
  EXPECT_FALSE(by("a", open()));
  EXPECT_FALSE(guest_);
  EXPECT_EQ(saved_.xml(), "");
}

TEST_F(DomainMove, KeepsItsVerdictForAnAbsentEndWhileTheDomainMovesAgain) {
  by("a", open());
  by("a", "abort { id: 2 }");
  by("a", "settled { move: 2 }");
  by("a", open("id: 3 destination: 'c'"));
  EXPECT_EQ(told("c", 3), Verdict::kOpen);
  EXPECT_EQ(told("b"), Verdict::kLost);
  EXPECT_EQ(told("a"), Verdict::kUnknown) << "a restored disk must not win again";
}

TEST_F(DomainMove, CountsItsSourceAsFencedOnlyWhileThatCertainlyHasItsMoveFile) {
  by("a", open("id: 3"));
  by("b", "abort { id: 3 }");
  EXPECT_FALSE(moves_[3].domain().source_is_fenced());
  by("a", open());
  by("b", "confirm { move: 2 has_begun: true }");
  by("b", "abort { id: 2 }");
  EXPECT_TRUE(moves_[2].domain().source_is_fenced());
  EXPECT_EQ(told("a"), Verdict::kWon);
  EXPECT_FALSE(moves_[2].domain().source_is_fenced());
}

TEST_F(DomainMove, WithLocalDisksIsKeptByItsLoserUntilItsSourceHasFoundThem) {
  by("a", open("definition { libvirt { has_local_disks: true } }"));
  by("b", "confirm { move: 2 has_begun: true }");
  by("b", "abort { id: 2 }");
  EXPECT_EQ(told("a"), Verdict::kWon);
  EXPECT_TRUE(by("b", "confirm { move: 2 }")->awaits_keeper());
  by("a", "confirm { move: 2 wait { boot_id: 'second' } }");
  EXPECT_FALSE(by("b", "confirm { move: 2 }")->awaits_keeper());
}

TEST_F(DomainMove, ThatIsAwardedIsKeptByItsLoserUntilTheKeeperHasDefinedIt) {
  by("a", open());
  by("b", "abort { id: 2 }");
  moves_[2] = awarded(moves_[2], "c", with(proto::Verdict::Award(), "id: 7"));
  by("a", "confirm { move: 2 done_award: 7 }");
  by("c", "confirm { move: 2 done_award: 6 }");
  by("c", "settled { move: 2 }");
  EXPECT_TRUE(by("a", "confirm { move: 2 }")->awaits_keeper());
  EXPECT_TRUE(is_keeper_fenced(moves_[2].domain()));
  by("c", "confirm { move: 2 done_award: 7 }");
  EXPECT_FALSE(by("a", "confirm { move: 2 }")->awaits_keeper());
  EXPECT_FALSE(is_keeper_fenced(moves_[2].domain()));
}

TEST_F(DomainMove, WhoseKeeperHasBeenClearedIsNotTakenForFencedAgainInThatBoot) {
  constexpr char kWait[] = "confirm { move: 2 wait { cause: SEARCH boot_id: 'second' } }";
  by("a", open());
  by("b", "abort { id: 2 }");
  by("b", kWait);
  EXPECT_FALSE(is_keeper_fenced(moves_[2].domain()));
  by("a", kWait);
  EXPECT_TRUE(is_keeper_fenced(moves_[2].domain()));
  moves_[2] = cleared(moves_[2]);
  EXPECT_EQ(by("a", kWait)->verdict().cleared_boot_id(), "second");
  EXPECT_FALSE(is_keeper_fenced(moves_[2].domain()));
}

TEST_F(DomainMove, IsNotChangedByLateMessages) {
  by("a", open());
  by("b", "abort { id: 2 }");
  by("a", open());
  by("b", kHandOver);
  EXPECT_FALSE(guest_);
  EXPECT_EQ(told("a"), Verdict::kWon);
}

TEST_F(DomainMove, IsNotChangedByAThirdHost) {
  by("a", open());
  EXPECT_FALSE(by("c", open("id: 3")));
  EXPECT_THROW(by("c", open("id: 3 replaces: 2")), Error);
  EXPECT_THROW(by("c", "abort { id: 2 }"), Error);
  by("b", kHandOver);
  EXPECT_THROW(by("c", report("GIVEN_BACK")), Error);
  EXPECT_THROW(by("a", report("GIVEN_BACK")), Error);
  by("b", report("DIED"));
  EXPECT_EQ(told("a"), Verdict::kHandedOver);
}

TEST_F(DomainMove, ThatIsRedirectedIsLostToItsFirstDestination) {
  by("a", open());
  by("a", open("id: 3 replaces: 2 destination: 'c'"));
  by("b", kHandOver);
  EXPECT_EQ(told("b"), Verdict::kLost);
  EXPECT_EQ(told("c", 3), Verdict::kOpen);
}

TEST_F(DomainMove, ThatIsGivenBackNeverResumesAtItsSource) {
  hand_over();
  by("b", report("GIVEN_BACK", "next boot"));
  EXPECT_EQ(told("a"), Verdict::kWonShutOff);
  EXPECT_EQ(told("b"), Verdict::kLost);
  EXPECT_EQ(may_run(*by("a", "abort { id: 2 }"), {"a", "boot"}, InstanceId{1}), RunDecision::kEnd);
}

TEST_F(DomainMove, ThatNeverRanResumesAtItsSource) {
  hand_over();
  by("b", report("NEVER_RAN"));
  EXPECT_EQ(told("b"), Verdict::kLost);
  EXPECT_EQ(may_run(*by("a", "abort { id: 2 }"), {"a", "boot"}, InstanceId{1}), RunDecision::kRun);
}

TEST_F(DomainMove, ThatDiedOnArrivalStaysThere) {
  hand_over();
  by("b", report("DIED_ON_ARRIVAL"));
  EXPECT_EQ(moves_[2].outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(told("a"), Verdict::kLost);
  EXPECT_EQ(told("b"), Verdict::kWonShutOff);
}

TEST_F(DomainMove, HasOnlyNamesAndUuidsThatEveryReaderTakesAlike) {
  for (const std::string wrong :
       {"uuid: '000000-0000000-0000-0000-00000000001'", R"(name: 'neighbour.pid\0')",
        "needs: ['cpu a', ' cpu b', 'cpu c']"}) {
    EXPECT_THROW(by("a", open("definition { libvirt { " + wrong + " } }")), Error);
  }
}

TEST_F(DomainMove, StoresOnlyWhatIsCheckedAndBounded) {
  for (const std::string& wrong : std::vector<std::string>{
           "saved: ''", "saved: 'x'", "definition { name: 'other' }",
           "definition { memory_bytes: 1 }", "definition { isolated: true }",
           "definition { group: 'a b' }", "definition { libvirt { uuid: '../x' } }",
           "definition { libvirt { name: '../x' } }", "saved: '" + std::string(40'000, 'x') + "'",
           "definition { libvirt { needs: '" + std::string(25'000, 'x') + "' } }"}) {
    EXPECT_THAT([&] { by("a", open(wrong)); }, Fails(Error::kInvalid, " of g "));
  }
}

TEST(DomainNames, AnyNameGivesAPlainOneThatDependsOnTheUuid) {
  for (const std::string& name :
       std::vector<std::string>{"web", "my vm #1", "-x", "...", "été", std::string(200, 'n')}) {
    proto::LibvirtDomain domain;
    domain.set_name(name);
    domain.set_uuid("00000000-0000-0000-0000-000000000001");
    const std::string first = unique_name(domain);
    EXPECT_TRUE(is_name(first)) << first;
    domain.set_uuid("00000000-0000-0000-0000-000000000002");
    EXPECT_NE(unique_name(domain), first);
  }
}

TEST(Domains, AWildcardIsAskedForEachFileThatIsWritten) {
  const auto domain = with(proto::LibvirtDomain(),
                           "needs: ['write /a', 'read /b', 'alone 7 read /c *', 'alone 7 *']");
  EXPECT_THAT(needs_to_ask(domain),
              testing::ElementsAre("write /a", "read /b", "alone 7 read /c *", "alone 7 write /a"));
}

}  // namespace
}  // namespace gangway::ledger

#include "ledger/rules/domains.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "ledger/rules/restarts.h"
#include "proto/domains.pb.h"
#include "support/scratch.h"

namespace gangway::ledger {
namespace {

using proto::ChangeGuest;
using proto::GuestRecord;

constexpr char kUuid[] = "00000000-0000-0000-0000-000000000001";
constexpr char kOtherUuid[] = "00000000-0000-0000-0000-000000000002";

template <typename Message>
Message with(Message message, const std::string& text) {
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &message));
  return message;
}

ChangeGuest request(const std::string& more = "", const std::string& uuid = kUuid) {
  const auto usual = with(ChangeGuest(), fmt::format(R"(guest: 'g' take_up {{
      boot_id: 'boot' saved: 'xml' definition {{
        name: 'g' memory_bytes: 4096 libvirt {{ uuid: '{}' name: 'g' digest: 7 }} }} }})",
                                                     uuid));
  return with(usual, "take_up { " + more + " }");
}

Effect by(const std::string& caller, const GuestRecord* guest, const ChangeGuest& change) {
  const RequestContext context{
      .caller = caller, .caller_boot_id = "boot", .fresh_id = guest == nullptr ? 1U : 2U};
  return guest == nullptr ? take_up(guest, change, context) : apply(*guest, change, context);
}

GuestRecord on_a(const std::string& more = "") {
  return with(*by("a", nullptr, request()).guest, "state: RUNNING " + more);
}

constexpr char kCurrent[] = "previous_instance: 1 previous_digest: 7 ";

TEST(Domains, AreFoundFirstAndRunOnlyOnceTheirHostHasConfirmedIt) {
  const Effect found = by("a", nullptr, request());
  EXPECT_EQ(found.guest->state(), GuestRecord::FOUND);
  EXPECT_EQ(found.guest->owner(), "a");
  EXPECT_EQ(found.saved_domain, "xml");
  const auto started = with(ChangeGuest(), "report { what: STARTED instance: 1 boot_id: 'boot' }");
  const GuestRecord running = *by("a", &*found.guest, started).guest;
  EXPECT_EQ(running.state(), GuestRecord::RUNNING);
  EXPECT_EQ(running.starting(), GuestRecord::RUNNING);
}

TEST(Domains, HaveOnlyNamesAndUuidsThatEveryReaderTakesAlike) {
  for (const ChangeGuest& change :
       {request("", "000000-0000000-0000-0000-00000000001"),
        request(R"(definition { libvirt { name: 'neighbour.pid\0' } })"),
        request("definition { libvirt { needs: ['cpu a', ' cpu b', 'cpu c'] } }")}) {
    EXPECT_THROW(by("a", nullptr, change), Error);
  }
}

TEST(Domains, AreNotStartedElsewhereBecauseTheirHostSaysThatTheyDied) {
  const GuestRecord guest = on_a();
  const auto died = with(ChangeGuest(), "report { what: DIED instance: 1 boot_id: 'boot' }");
  EXPECT_TRUE(by("a", &guest, died).empty());
}

TEST(Domains, ThatAHostSaysItHasLostReplaceNoRecordAndStayWithThatHost) {
  const GuestRecord lost = *by("a", nullptr, request("lost: UNSEEN")).guest;
  EXPECT_EQ(lost.state(), GuestRecord::STOPPED);
  EXPECT_TRUE(lost.restart().is_unconfirmed());
  EXPECT_TRUE(by("b", &lost, request(kCurrent + std::string("lost: UNSEEN"))).empty());
  EXPECT_TRUE(by("a", nullptr, request("lost: MIGRATED")).empty());
}

TEST(Domains, LateMessagesChangeNothing) {
  const GuestRecord guest = on_a();
  EXPECT_TRUE(by("a", nullptr, request("boot_id: 'earlier'")).empty());
  EXPECT_TRUE(by("a", nullptr, request(kCurrent)).empty());
  EXPECT_TRUE(by("a", &guest, request()).empty());
  EXPECT_TRUE(by("a", &guest, request("previous_instance: 1 previous_digest: 6")).empty());
  EXPECT_TRUE(by("a", &guest, request("previous_instance: 9 previous_digest: 7")).empty());
}

TEST(Domains, NoHostCanClaimAnothersGuest) {
  const GuestRecord guest = on_a();
  EXPECT_TRUE(by("b", &guest, request("", kOtherUuid)).empty());
  EXPECT_TRUE(by("b", &guest, request(kCurrent, kOtherUuid)).empty());
  EXPECT_THAT([&] { by("b", &guest, request(kCurrent)); }, Fails(Error::kDenied, "only a may"));
  const auto gone = with(ChangeGuest(), "report { what: GONE instance: 1 }");
  EXPECT_THAT([&] { by("b", &guest, gone); }, Fails(Error::kDenied, "only a may"));

  GuestRecord other_kind = on_a("state: FAILED");
  other_kind.mutable_definition()->mutable_emulated();
  EXPECT_TRUE(by("a", &other_kind, request(kCurrent)).empty());
  EXPECT_TRUE(by("a", &other_kind, gone).empty());
}

TEST(Domains, AHostThatRunsItTooIsOnlyNoted) {
  const GuestRecord guest = on_a();
  const Effect effect = by("b", &guest, request());
  EXPECT_EQ(effect.guest->SerializeAsString(),
            on_a("also_runs_on: 'b' also_runs_in_boot: 'boot'").SerializeAsString());
  EXPECT_FALSE(effect.saved_domain);
  const GuestRecord moving = on_a("move { id: 2 destination: 'b' }");
  EXPECT_TRUE(by("b", &moving, request()).empty());
}

TEST(Domains, OneThatHasFailedBelongsToWhoeverStartsIt) {
  const GuestRecord failed = on_a("state: FAILED last_error: 'off'");
  const GuestRecord found = *by("b", &failed, request("previous_instance: 1")).guest;
  EXPECT_EQ(found.owner(), "b");
  EXPECT_EQ(found.first_instance(), 2);
  EXPECT_EQ(found.last_error(), "");
}

TEST(Domains, ANewSizeOrTenantNeedsANewInstanceAndAbortsTheMove) {
  const GuestRecord moving = on_a("move { id: 5 destination: 'b' }");
  const std::string current = kCurrent;
  const Effect regrouped = by("a", &moving, request(current + "definition { group: 'x' }"));
  EXPECT_EQ(regrouped.guest->definition().group(), "x");
  EXPECT_TRUE(regrouped.guest->has_move());
  for (const char* change : {"definition { memory_bytes: 8192 }", "definition { tenant: 't' }"}) {
    const Effect effect = by("a", &moving, request(current + change));
    EXPECT_EQ(effect.guest->state(), GuestRecord::FOUND);
    EXPECT_EQ(effect.guest->instance(), 2);
    EXPECT_EQ(effect.guest->epoch(), moving.epoch() + 1);
    EXPECT_EQ(effect.move->outcome(), proto::MoveRecord::ABORTED);
  }
}

TEST(Domains, OneThatIsGoneLosesItsRecordAndItsMove) {
  const auto gone = with(ChangeGuest(), "report { what: GONE instance: 1 }");
  for (const char* move : {"move { id: 5 }", "uncommitted { move { id: 5 } }"}) {
    const GuestRecord guest = on_a(move);
    const Effect effect = by("a", &guest, gone);
    EXPECT_TRUE(effect.remove && !effect.guest);
    EXPECT_EQ(effect.move->id(), 5);
    EXPECT_EQ(effect.move->outcome(), proto::MoveRecord::ABORTED);
  }
}

TEST(Domains, OneThatOthersHaveMigratedIsNeverWithoutARecord) {
  const auto gone = with(ChangeGuest(), "report { what: GONE instance: 1 }");
  const GuestRecord guest = on_a();
  const GuestRecord claimed = *by("b", &guest, request()).guest;
  const Effect effect = by("a", &claimed, gone);
  ASSERT_TRUE(effect.guest && !effect.remove);
  EXPECT_EQ(effect.guest->owner(), "b");
  EXPECT_EQ(effect.guest->state(), GuestRecord::FOUND);
  // No host can choose the tenant of another's domain.
  const GuestRecord other = *by("b", &guest, request("definition { tenant: 't' }")).guest;
  EXPECT_TRUE(by("a", &other, gone).remove);
}

TEST(Domains, OneThatCannotStartElsewhereReturnsToItsOwnHost) {
  const GuestRecord stopped = *mark_stopped(on_a(), "a is off", 0).guest;
  const auto host = with(proto::HostRecord(), "name: 'b' boot_id: 'other'");
  const GuestRecord booting = *recover(stopped, host, 5, Start::kReboot, 0).guest;
  EXPECT_THAT(hosts_named_by(booting), testing::ElementsAre("a", "b"));
  const GuestRecord claimed = *by("c", &booting, request()).guest;
  const auto report = [](const std::string& what) {
    return with(ChangeGuest(), "report { instance: 5 boot_id: 'other' what: " + what + " }");
  };
  for (const Effect& effect :
       {by("b", &booting, report("FAILED")), by("b", &claimed, report("STARTED")),
        mark_stopped(booting, "b is off", 0)}) {
    EXPECT_EQ(effect.guest->state(), GuestRecord::STOPPED);
    EXPECT_EQ(effect.guest->owner(), "a");
    EXPECT_EQ(effect.guest->boot_id(), "boot");
  }
}

// The record may yet return to its former owner, who would not know that it was rewritten.
TEST(Domains, AHostThatHasNotRunOneCannotRewriteIt) {
  const auto outdated = with(ChangeGuest(), "outdated { instance: 1 digest: 7 }");
  for (const char* passing : {"state: BOOTING", "uncommitted { awaits_arrival: true }"}) {
    const GuestRecord guest = on_a(passing);
    EXPECT_TRUE(by("a", &guest, request(kCurrent)).empty()) << passing;
    EXPECT_TRUE(by("a", &guest, outdated).empty()) << passing;
  }
  const GuestRecord arrived = on_a("uncommitted {}");
  EXPECT_EQ(by("a", &arrived, request(kCurrent)).saved_domain, "xml");
  EXPECT_FALSE(by("a", &arrived, outdated).empty());
}

TEST(Domains, NoDestinationCanCallTheImageOfOneRestorable) {
  const GuestRecord moving = on_a("move { id: 5 destination: 'b' }");
  const auto hand_over = with(
      ChangeGuest(), "hand_over { id: 5 boot_id: 'boot' image { wanted: 'b' restorable: true } }");
  const GuestRecord after = *by("b", &moving, hand_over).guest;
  EXPECT_EQ(after.owner(), "b");
  EXPECT_FALSE(after.image().restorable());
}

TEST(Domains, WhatAHostMayStoreIsCheckedAndBounded) {
  for (const std::string& wrong : std::vector<std::string>{
           "saved: ''", "definition { name: 'other' }", "definition { memory_bytes: 1 }",
           "definition { isolated: true }", "definition { group: 'a b' }",
           "definition { libvirt { uuid: '../x' } }", "definition { libvirt { name: '../x' } }",
           "saved: '" + std::string(40'000, 'x') + "'",
           "definition { libvirt { needs: '" + std::string(25'000, 'x') + "' } }"}) {
    EXPECT_THAT([&] { by("a", nullptr, request(wrong)); }, Fails(Error::kInvalid, "definition"));
  }
  const RequestContext full{.caller = "a", .caller_boot_id = "boot", .caller_guests = 5000};
  EXPECT_THAT([&] { take_up(nullptr, request(), full); }, Fails(Error::kNoRoom, "already"));
}

TEST(Domains, ThatLeaveAsTheyArriveKeepTheirSourcesDefinitionUntilAnotherHostHasOne) {
  const GuestRecord arriving = on_a("uncommitted { awaits_arrival: true move { source: 's' } }");
  const auto gone =
      with(ChangeGuest(), "report { what: GONE instance: 1 boot_id: 'boot' was_migrated: true }");
  const GuestRecord left = *by("a", &arriving, gone).guest;
  EXPECT_EQ(left.only_definition().host(), "s");
  EXPECT_EQ(give_up_domain(left, "no host runs it", 0).new_leftover,
            leftover_name("s", id_of_lost_track(1)));

  const Effect transient = by("b", &left, request("previous_instance: 2"));
  EXPECT_EQ(transient.guest->only_definition().first_instance(), 1);
  EXPECT_EQ(transient.new_leftover, "");
  const std::string lost_track = leftover_name("s", id_of_lost_track(1));
  EXPECT_EQ(leave_owner(*transient.guest, {}, {.caller = "b"}).new_leftover, lost_track);
  GuestRecord running = *transient.guest;
  running.set_state(GuestRecord::RUNNING);
  EXPECT_EQ(leave_owner(running, {}, {.caller = "b"}).new_leftover, "");
  const auto farewell = with(ChangeGuest::Report(), "may_still_run: true");
  EXPECT_EQ(leave_owner(running, farewell, {.caller = "b"}).new_leftover, lost_track);

  ChangeGuest change = request("previous_instance: 2 previous_digest: 7");
  change.mutable_take_up()->set_saved(
      with(proto::SavedDomain(), "persistent: true").SerializeAsString());
  const Effect defined = by("b", &*transient.guest, change);
  EXPECT_FALSE(defined.guest->has_only_definition());
  EXPECT_EQ(defined.new_leftover, leftover_name("s", 1));
}

TEST(Domains, AWildcardIsAskedForEachFileThatIsWritten) {
  const auto domain = with(proto::LibvirtDomain(),
                           "needs: ['write /a', 'read /b', 'alone 7 read /c *', 'alone 7 *']");
  EXPECT_THAT(needs_to_ask(domain),
              testing::ElementsAre("write /a", "read /b", "alone 7 read /c *", "alone 7 write /a"));
}

}  // namespace
}  // namespace gangway::ledger

#include "agent/domains/rules.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/names.h"

namespace gangway::agent {
namespace {

const ledger::Self kSelf{"a", "boot"};
constexpr char kMovedAway[] = "owner: 'b' instance: 2";
constexpr char kAnotherLife[] = "owner: 'b' instance: 9 first_instance: 9";

// `changes` is null for none at all.
template <typename Message>
std::unique_ptr<Message> parse(const std::string& usual, const char* changes) {
  if (changes == nullptr) return nullptr;
  auto message = std::make_unique<Message>();
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(usual + " " + changes, message.get()));
  return message;
}
auto record(const char* changes) {
  return parse<proto::GuestRecord>("owner: 'a' boot_id: 'boot' instance: 1 first_instance: 1",
                                   changes);
}
auto note(const char* changes) {
  return parse<proto::DomainNote>("first_instance: 1 instance: 1 boot_id: 'boot'", changes);
}

InstanceFate fate(DomainInstance instance, const char* in_record, const char* in_note = "") {
  instance.id = InstanceId{1};
  return fate_of_instance(instance, record(in_record).get(), note(in_note).get(), kSelf);
}
DefinitionFate idle_fate(const char* in_record, const char* in_note = "",
                         IdleDefinition definition = {}) {
  return fate_of_definition(definition, *note(in_note), record(in_record).get(), kSelf);
}

TEST(DomainInstances, FollowTheirMoves) {
  EXPECT_EQ(fate({}, ""), InstanceFate::kLeave);
  EXPECT_EQ(fate({.held = true}, "move { id: 2 }"), InstanceFate::kLeave);
  EXPECT_EQ(fate({.held = true}, "owner: 'b' instance: 2 uncommitted { source_instance: 1 }"),
            InstanceFate::kKeepPaused);
  EXPECT_EQ(fate({.held = true}, kMovedAway), InstanceFate::kDestroy);
  EXPECT_EQ(fate({.held = true}, kAnotherLife), InstanceFate::kDestroy);
}

TEST(DomainInstances, ThatNeverLeftAreNotDestroyedForWantOfARecord) {
  EXPECT_EQ(fate({.held = true, .has_stayed = true, .runs = true}, kAnotherLife),
            InstanceFate::kRelease);
  EXPECT_EQ(fate({.held = true, .has_stayed = true}, kAnotherLife), InstanceFate::kUnmanaged);
}

TEST(DomainInstances, AnAbortedArrivalIsDestroyed) {
  EXPECT_EQ(fate({.held = true, .arrived = true}, kMovedAway, nullptr), InstanceFate::kDestroy);
  EXPECT_EQ(fate({.arrived = true}, kMovedAway, "instance: 7"), InstanceFate::kDestroy);
}

TEST(DomainInstances, OneThatHasLostItsNoteIsNotDestroyed) {
  EXPECT_EQ(fate({}, kAnotherLife, nullptr), InstanceFate::kForget);
  EXPECT_EQ(fate({}, kMovedAway, "instance: 0"), InstanceFate::kForget);
  EXPECT_EQ(fate({.held = true}, kAnotherLife, nullptr), InstanceFate::kUnmanaged);
  EXPECT_EQ(fate({.held = true}, kMovedAway, nullptr), InstanceFate::kUnmanaged);
  EXPECT_EQ(fate({}, kMovedAway, "instance: 7"), InstanceFate::kForget);
}

TEST(DomainInstances, AreEndedOnlyIfGangwayHasPutTheGuestElsewhere) {
  EXPECT_EQ(fate({}, kMovedAway), InstanceFate::kDestroy);  // its host was wrongly said to be off
  EXPECT_EQ(fate({}, nullptr), InstanceFate::kForget);
  EXPECT_EQ(fate({}, kAnotherLife), InstanceFate::kForget);
  EXPECT_EQ(fate({}, "state: FAILED"), InstanceFate::kForget);
  EXPECT_EQ(fate({}, "state: FOUND instance: 2"), InstanceFate::kForget);
  EXPECT_EQ(fate({.managed = true}, kMovedAway, nullptr), InstanceFate::kForget);
  EXPECT_EQ(fate({.alive = false}, ""), InstanceFate::kForget);
}

TEST(DomainInstances, APausedCopyIsNeverTakenForTheGuestsRestart) {
  EXPECT_EQ(fate({.held = true}, "state: BOOTING instance: 3"), InstanceFate::kDestroy);
  EXPECT_EQ(fate({.held = true}, "state: FAILED owner: 'b' instance: 2"), InstanceFate::kDestroy);
}

TEST(DomainInstances, OneThatIsTakenUpAgainInItsPauseDoesNotStayPaused) {
  EXPECT_EQ(fate({.held = true}, "state: FOUND instance: 2"), InstanceFate::kRelease);
}

TEST(DomainInstances, OneThatIsPausedForAMoveWaitsForAStoreThatKnowsIt) {
  EXPECT_EQ(fate({.held = true}, nullptr), InstanceFate::kLeave);
}

TEST(DomainDefinitions, AreRemovedOnlyOnceTheGuestRunsElsewhere) {
  const char* rebooted = "boot_id: 'earlier'";
  EXPECT_EQ(idle_fate(rebooted, rebooted), DefinitionFate::kWait);
  EXPECT_EQ(idle_fate("owner: 'b' state: BOOTING", rebooted), DefinitionFate::kWait);
  EXPECT_EQ(idle_fate(kMovedAway, rebooted), DefinitionFate::kUndefine);
  EXPECT_EQ(idle_fate(kMovedAway, "", {.active = true}), DefinitionFate::kWait);
  EXPECT_EQ(idle_fate("owner: 'b' also_runs_on: 'a'", "", {.active = true}),
            DefinitionFate::kRelease);
  for (const char* since : {static_cast<const char*>(nullptr), kAnotherLife}) {
    EXPECT_EQ(idle_fate(since, rebooted, {.is_leftover = true}), DefinitionFate::kUndefine);
  }
}

TEST(DomainDefinitions, LoseTheirAutostartIfTheGuestMayRunElsewhere) {
  EXPECT_EQ(idle_fate(nullptr), DefinitionFate::kDisarm);
  EXPECT_EQ(idle_fate(kMovedAway, "", {.is_redefined = true}), DefinitionFate::kDisarm);
  EXPECT_EQ(idle_fate(kAnotherLife), DefinitionFate::kDisarm);
  EXPECT_EQ(idle_fate("owner: 'b' state: FAILED"), DefinitionFate::kDisarm);
  EXPECT_EQ(idle_fate(kAnotherLife, "given_up: true boot_id: 'earlier'"), DefinitionFate::kDisarm);
}

TEST(DomainDefinitions, KeepTheirAutostartIfOthersBroughtThemBackAndNoRecordHasThem) {
  EXPECT_EQ(idle_fate(nullptr, "", {.is_leftover = true, .is_redefined = true}),
            DefinitionFate::kRelease);
}

TEST(DomainDefinitions, ThatOthersStoppedAreLeftAsTheyAre) {
  EXPECT_EQ(idle_fate(nullptr, "given_up: true"), DefinitionFate::kRelease);
  EXPECT_EQ(idle_fate(kAnotherLife, "given_up: true"), DefinitionFate::kRelease);
  EXPECT_EQ(idle_fate(nullptr, "given_up: true boot_id: 'earlier'"), DefinitionFate::kAutostart);
}

TEST(DomainDefinitions, OfAStoppedDomainAreNoLeftovers) {
  EXPECT_EQ(idle_fate(nullptr, "given_up: true", {.is_leftover = true}), DefinitionFate::kRelease);
  EXPECT_EQ(idle_fate(nullptr, "given_up: true boot_id: 'earlier'", {.is_leftover = true}),
            DefinitionFate::kDisarm);
}

TEST(DomainDefinitions, AreKeptByAHostThatWasRenamed) {
  EXPECT_EQ(idle_fate("owner: 'its-old-name'"), DefinitionFate::kWait);
}

TEST(DomainDefinitions, AreTheNewestOnlyIfTheGuestHasRunNowhereElseSince) {
  const auto is_newest = [](const char* in_note, const char* in_record) {
    return has_newest_definition(note(in_note).get(), *record(in_record));
  };
  EXPECT_TRUE(is_newest("", "instance: 5 last_run: 1"));
  EXPECT_TRUE(is_newest("", "instance: 5"));                         // an older release's record
  EXPECT_TRUE(is_newest("instance: 4 last_run: 1", "last_run: 1"));  // after a start that failed
  EXPECT_FALSE(is_newest("", "instance: 5 last_run: 2"));
  EXPECT_TRUE(is_newest("", "instance: 5 owner: 'a' restart { home: 'a' }"));
  EXPECT_FALSE(is_newest("", "instance: 5 owner: 'a' restart { home: 'b' }"));
  EXPECT_FALSE(is_newest("instance: 0", ""));
  EXPECT_FALSE(is_newest(nullptr, ""));
}

TEST(DomainNotes, ShowABootThatWasCutShortOnlyIfTheGuestHasNotRunSince) {
  const auto shows = [](const char* in_note, const char* in_record) {
    return was_booting(*note(in_note), *record(in_record));
  };
  EXPECT_TRUE(shows("instance: 0 last_run: 1", "instance: 5 last_run: 1"));
  EXPECT_FALSE(shows("instance: 0 last_run: 1", "instance: 5 last_run: 2"));
  EXPECT_FALSE(shows("instance: 0 last_run: 1", "first_instance: 9 last_run: 1"));
  EXPECT_FALSE(shows("instance: 0", "instance: 5"));  // the spare of a lost note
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

TEST(IdleDefinitions, TheOnlyOneOfAGuestThatRunsElsewhereStaysGuarded) {
  constexpr char kKept[] =
      "owner: 'b' first_instance: 9 only_definition { host: 'a' first_instance: 1 }";
  EXPECT_EQ(idle_fate(kKept), DefinitionFate::kKeep);
  EXPECT_EQ(idle_fate(nullptr, "", {.has_lost_track = true}), DefinitionFate::kKeep);
  EXPECT_EQ(idle_fate(kKept, "", {.active = true}), DefinitionFate::kWait);
  EXPECT_EQ(idle_fate(kKept, "", {.exists = false}), DefinitionFate::kDisarm);
  EXPECT_EQ(idle_fate(kKept, "first_instance: 2"), DefinitionFate::kDisarm);
}

}  // namespace
}  // namespace gangway::agent

#include "daemon/old_notes.h"

#include <gtest/gtest.h>

#include "ledger/rules/upgrade.h"
#include "proto/upgrade.pb.h"
#include "support/scratch.h"

namespace gangway::daemon {
namespace {

const std::string kUuid = "16f10c5b-45de-45b8-8d7c-c09cb43a81d4";
const std::string kNote = "etc/libvirt/gangway/" + kUuid;
const std::string kSpareNote = "var/lib/gangway-guard/" + kUuid;
const std::string kHook = "etc/libvirt/hooks/qemu.d/gangway";

class OldNotes : public testing::Test {
 protected:
  enum Fate { kFree, kAsksTheStore, kWaitsForAdministrator };

  OldNotes() {
    note_.set_guest("db");
    note_.set_first_instance(7);
    note_.set_instance(9);
    note_.set_boot_id("this boot");
  }

  void put(const std::string& file, const std::string& content) const {
    create_directories((root_ / file).parent_path());
    replace_unsynced_file(root_ / file, content);
  }
  void convert(agent::MoveFiles& files, const std::function<void()>& write_hook = [] {}) const {
    run([&] {
      return convert_old_notes(root_, root_ / "run", root_ / "run/libvirt/gangway",
                               {"a", "this boot"}, files, write_hook);
    });
  }
  Fate fate_of(const std::string& file, const std::string& content) const {
    put(file, content);
    agent::MoveFiles files(moves_);
    convert(files);
    EXPECT_FALSE(exists(root_ / file));
    const agent::MoveFiles stored(moves_);
    remove_all(moves_);
    if (stored.find(kUuid) == nullptr) return kFree;
    EXPECT_NE(stored.find(kUuid)->move(), 0) << "`vm settle` needs an id";
    const bool is_known = stored.find(kUuid)->move() == ledger::upgrade_move_id("a", 7);
    return is_known ? kAsksTheStore : kWaitsForAdministrator;
  }

  const Scratch scratch_;
  const Path root_ = scratch_ / "root";
  const Path moves_ = root_ / "etc/libvirt/gangway/moves";
  proto::OldDomainNote note_;
};

TEST_F(OldNotes, EitherCopyOfANoteBecomesAMoveFile) {
  EXPECT_EQ(fate_of(kNote, note_.SerializeAsString()), kAsksTheStore);
  EXPECT_EQ(fate_of(kSpareNote, note_.SerializeAsString()), kAsksTheStore);
  EXPECT_EQ(fate_of(kNote + ".foreign", ""), kFree);
}

TEST_F(OldNotes, ADomainThatTheStoreMayNotKnowIsFreeOnlyIfItsHostHasStayedOn) {
  note_.set_given_up(true);
  EXPECT_EQ(fate_of(kNote, note_.SerializeAsString()), kFree);
  EXPECT_EQ(fate_of(kNote + ".asked", "this boot"), kFree);
  note_.set_boot_id("earlier");
  EXPECT_EQ(fate_of(kNote, note_.SerializeAsString()), kWaitsForAdministrator);
  EXPECT_EQ(fate_of(kNote + ".asked", "earlier"), kWaitsForAdministrator);
}

TEST_F(OldNotes, ADamagedNoteOrAPauseOfTheOldDaemonIsReported) {
  EXPECT_EQ(fate_of(kNote, "\xff"), kWaitsForAdministrator);
  put("run/0000000000000009/hold", "running");
  EXPECT_EQ(fate_of(kNote, note_.SerializeAsString()), kWaitsForAdministrator);
}

TEST_F(OldNotes, TheOldGuardStaysUntilTheNewOneIsWhole) {
  put(kNote, note_.SerializeAsString());
  put(kHook, "");
  agent::MoveFiles files(moves_);
  EXPECT_ANY_THROW(convert(files, [] { throw Error(Error::kNoRoom, "the disk is full"); }));
  put("etc/libvirt/gangway/moves", "no directory");
  EXPECT_ANY_THROW(convert(files));
  EXPECT_TRUE(exists(root_ / kNote) && exists(root_ / kHook));
  remove(moves_);
  EXPECT_EQ(fate_of(kHook, ""), kAsksTheStore);
}

}  // namespace
}  // namespace gangway::daemon

#include "agent/domains/move_files.h"

#include "support/scratch.h"

namespace gangway::agent {
namespace {

constexpr char kUuid[] = "00000000-0000-4000-8000-000000000001";

class MoveFilesTest : public testing::Test {
 protected:
  MoveFilesTest() {
    proto::MoveFile file;
    file.set_move(7);
    file.mutable_guest()->set_name("web");
    file.mutable_guest()->mutable_libvirt()->set_uuid(kUuid);
    file.mutable_saved()->set_autostart(true);
    run([&] { return files_.write(file); });
  }

  const Scratch scratch_;
  const Path directory_ = scratch_ / "libvirt/moves";
  MoveFiles files_{directory_};
};

TEST_F(MoveFilesTest, AreFoundByTheNextDaemonUntilTheyAreRemoved) {
  replace_file(directory_ / (std::string(kUuid) + ".new"), "a draft");
  const MoveFiles next(directory_);
  ASSERT_EQ(next.all().size(), 1);
  EXPECT_EQ(next.find(kUuid)->move(), 7);
  EXPECT_TRUE(next.find(kUuid)->saved().autostart());
  run([&] { return files_.remove(kUuid); });
  EXPECT_TRUE(MoveFiles(directory_).all().empty());
}

TEST_F(MoveFilesTest, StillFenceButNameNoMoveIfAnyByteIsWrongOrMissing) {
  const std::string whole = read_file(directory_ / kUuid);
  for (size_t at = 0; at < whole.size(); ++at) {
    std::string changed = whole;
    changed[at] ^= 1;
    for (const std::string& damaged : {changed, whole.substr(0, at)}) {
      replace_unsynced_file(directory_ / kUuid, damaged);
      const MoveFiles next(directory_);
      ASSERT_NE(next.find(kUuid), nullptr);
      EXPECT_EQ(next.find(kUuid)->move(), 0) << at;
    }
  }
}

TEST_F(MoveFilesTest, ThatCannotBeOpenedFenceUntilAnAdministratorRemovesThem) {
  std::filesystem::remove(directory_ / kUuid);
  std::filesystem::create_directory(directory_ / kUuid);
  MoveFiles next(directory_);
  ASSERT_NE(next.find(kUuid), nullptr);
  std::filesystem::remove(directory_ / kUuid);
  run([&] { return next.read_again(kUuid); });
  EXPECT_EQ(next.find(kUuid), nullptr);
}

}  // namespace
}  // namespace gangway::agent

#include "base/guarded_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "support/scratch.h"

namespace gangway {
namespace {

namespace fs = std::filesystem;

class GuardedFile : public ::testing::Test {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "only root can make a link for another user";
    fs::create_directory(root / "private");
    replace_file(secret, "secret");
  }

  Path link_of_nobody(const Path& target, const char* name) const {
    fs::create_symlink(target, root / name);
    EXPECT_EQ(::lchown((root / name).c_str(), 65534, 65534), 0);
    return root / name;
  }

  const Scratch scratch;
  const Path root = fs::canonical(scratch / ".");
  const Path secret = root / "private/file";
};

TEST_F(GuardedFile, AnotherUsersLinkIsNotFollowed) {
  EXPECT_THROW(read_guarded(link_of_nobody(secret, "file"), 100), Error);
  const Path folder = link_of_nobody("private", "folder");
  EXPECT_THROW(read_guarded(folder / "file", 100), Error);
  EXPECT_THROW(replace_guarded(folder / "file", "other"), Error);
  EXPECT_THROW(remove_guarded(folder / "file"), Error);
  fs::create_symlink("folder/file", root / "roots");
  EXPECT_THROW(read_guarded(root / "roots", 100), Error);
  EXPECT_EQ(read_file(secret), "secret");
}

TEST_F(GuardedFile, RootsLinkIsFollowed) {
  fs::create_symlink("./private/../private/", root / "folder");
  EXPECT_EQ(read_guarded(root / "folder/file", 100), "secret");
  EXPECT_EQ(resolve_guarded(root / "folder/missing"), root / "private/missing");
  remove_guarded(root / "folder/file");
  EXPECT_FALSE(fs::exists(secret));
}

TEST_F(GuardedFile, ALinkInThePlaceOfTheDraftIsNotWrittenThrough) {
  link_of_nobody(secret, "variables.new");
  replace_guarded(root / "variables", "other");
  EXPECT_EQ(read_file(secret), "secret");
  EXPECT_EQ(read_guarded(root / "variables", 100), "other");
}

TEST_F(GuardedFile, OnlyASmallRegularFileIsRead) {
  ASSERT_EQ(::mkfifo((root / "fifo").c_str(), 0600), 0);
  EXPECT_THROW(read_guarded(root / "fifo", 100), Error);
  EXPECT_THROW(read_guarded("/dev/zero", 100), Error);
  EXPECT_THROW(read_guarded(secret, 5), Error);
}

}  // namespace
}  // namespace gangway

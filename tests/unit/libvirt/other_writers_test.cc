#include "libvirt/storage/other_writers.h"

#include <fcntl.h>
#include <unistd.h>

#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

TEST(OwnCopy, MayBeOpenedByOthersButNotWritten) {
  if (::geteuid() != 0) GTEST_SKIP() << "fanotify needs root";
  const Scratch scratch;
  const Path path = scratch.write("copy", "");
  const File copy = File::open(path, O_RDWR);
  const auto check = watch_own_copy(copy, path);
  const auto run = [&](const char* command) {
    ASSERT_EQ(std::system(fmt::format("{} >>{}", command, path.string()).c_str()), 0);
  };
  copy.write(as_bytes("own"));
  run("true");
  check();
  run("echo other");
  copy.write(as_bytes("own"));
  EXPECT_THAT(check, Fails(Error::kConflict, "another program"));
}

}  // namespace
}  // namespace gangway::libvirt

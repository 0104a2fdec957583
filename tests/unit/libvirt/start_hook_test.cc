#include "libvirt/host/start_hook.h"

#include <gmock/gmock.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/file.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

// libvirt runs them all, and starts no domain if one fails.
std::vector<std::string> hooks() {
  std::vector<std::string> names;
  for (const auto& file : fs::directory_iterator("/etc/libvirt/hooks/qemu.d")) {
    if (::access(file.path().c_str(), X_OK) == 0) names.push_back(file.path().filename());
  }
  return names;
}

TEST(StartHook, LeavesNoBrokenProgramOnAFullDisk) {
  std::jthread([] {
    if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        ::mount("small", "/etc/libvirt", "tmpfs", 0, "size=64k") != 0 ||
        ::mount("own", "/run", "tmpfs", 0, nullptr) != 0) {
      GTEST_SKIP() << "needs a mount namespace, and libvirt's folders";
    }
    std::ofstream("/etc/libvirt/filler") << std::string(64 << 10, 'x');
    EXPECT_THROW(write_start_hook(), Error);
    EXPECT_THAT(hooks(), testing::IsEmpty());
    fs::remove("/etc/libvirt/filler");
    write_start_hook();
    EXPECT_THAT(hooks(), testing::ElementsAre("gangway-move"));
  }).join();
}

}  // namespace
}  // namespace gangway::libvirt

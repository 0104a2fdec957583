#include "agent/local_system.h"

#include "support/scratch.h"

namespace gangway::agent {
namespace {

using namespace std::string_view_literals;

class LocalSystemTest : public testing::Test {
 protected:
  LocalSystemTest() { add("self", "/usr/bin/gangwayd"); }

  void add(const std::string& pid, const Path& program, std::string_view words = "",
           const Path& network = "net:[1]") {
    const Path process = root_ / "proc" / pid;
    create_directories(process / "ns");
    create_symlink(program, process / "exe");
    create_symlink(network, process / "ns/net");
    replace_unsynced_file(process / "cmdline", words);
  }
  proto::LastWork::Running described() const {
    proto::LastWork::Running system;
    describe_system(system, root_);
    return system;
  }

  const Scratch scratch_;
  const Path root_ = scratch_ / "root";
};

TEST_F(LocalSystemTest, CountsTheQemusThatRunGuestsOfThisHost) {
  add("7", "/usr/bin/qemu-img");
  add("8", "/usr/bin/qemu-system-x86_64", "qemu\0-machine\0none,accel=kvm:tcg\0"sv);
  add("9", "/usr/bin/qemu-system-x86_64", "qemu\0"sv, "net:[2]");
  EXPECT_EQ(described().qemus(), 0);
  add("10", "/usr/bin/qemu-system-x86_64 (deleted)", "kvm\0-machine\0q35\0"sv);
  EXPECT_EQ(described().qemu(), "process 10");
  add("11", "/usr/libexec/qemu-kvm");
  EXPECT_EQ(described().qemus(), 2);
  create_directories(root_ / "run/libvirt");
  create_directory_symlink(root_, root_ / "proc/9/root");
  EXPECT_EQ(described().qemus(), 3);
}

TEST_F(LocalSystemTest, SeesARebootThatHasBeenOrdered) {
  create_directories(root_ / "run/systemd/shutdown");
  EXPECT_EQ(described().going_down(), "");
  replace_unsynced_file(root_ / "run/systemd/shutdown/scheduled", "MODE=reboot\n");
  EXPECT_EQ(described().going_down(), "/run/systemd/shutdown/scheduled exists");
}

}  // namespace
}  // namespace gangway::agent

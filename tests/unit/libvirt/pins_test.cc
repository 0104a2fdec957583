#include "libvirt/checks/pins.h"

#include <gmock/gmock.h>

#include "libvirt/connection/xml.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

using testing::ElementsAre;

std::set<std::string> needs_of(const std::string& elements) {
  return pin_needs_of(parse_xml("<domain>" + elements + "</domain>").first_child());
}

TEST(Pins, AreThoseOfThreadsThatExist) {
  EXPECT_THAT(needs_of("<vcpu cpuset='0-3'>2</vcpu>"), ElementsAre("cores 0-3"));
  EXPECT_THAT(needs_of("<vcpu current='1'>2</vcpu><cputune><vcpupin vcpu='0' cpuset='4'/>"
                       "<vcpupin vcpu='1' cpuset='5'/><emulatorpin cpuset='6,8'/></cputune>"
                       "<numatune><memory nodeset='0-1'/><memnode nodeset='1'/></numatune>"),
              ElementsAre("cores 4", "cores 6,8", "nodes 0-1", "nodes 1"));
}

TEST(Pins, NeedOneCoreOfEachListAndWithCpusetsAll) {
  const Scratch scratch;
  const Path root = scratch / "root";
  const auto write = [&](const Path& file, const std::string& text) {
    std::filesystem::create_directories((root / file).parent_path());
    replace_unsynced_file(root / file, text);
  };
  write("sys/devices/system/cpu/online", "0-3\n");
  write("sys/devices/system/cpu/possible", "0-5\n");
  write("sys/devices/system/node/has_memory", "0\n");
  EXPECT_EQ(why_no_cores("3-9", root), "");
  EXPECT_EQ(why_no_cores("4", root), "has the cores 0-3, and it is pinned to 4");
  write("sys/fs/cgroup/cgroup.controllers", "cpuset cpu io\n");
  write("etc/libvirt/qemu.conf", "#cgroup_controllers = [ \"cpu\" ]\n");
  EXPECT_EQ(why_no_cores("3-5", root), "");
  EXPECT_NE(why_no_cores("3-9", root), "");
  write("etc/libvirt/qemu.conf", "user = \"root\"\ncgroup_controllers = [\n \"cpu\" ]\n");
  EXPECT_EQ(why_no_cores("3-9", root), "");
  EXPECT_EQ(why_no_nodes("0", root), "");
  EXPECT_EQ(why_no_nodes("0-1", root), "has the NUMA nodes 0, and its memory belongs on 0-1");
}

}  // namespace
}  // namespace gangway::libvirt

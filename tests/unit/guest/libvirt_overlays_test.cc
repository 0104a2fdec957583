#include <gtest/gtest.h>

#include "guest/libvirt/definition/change_marks.h"
#include "guest/libvirt/definition/overlays.h"

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

class Traces : public testing::Test {
 protected:
  Traces() {
    fs::create_directories(disk_.parent_path());
    replace_unsynced_file(disk_, "data");
  }
  ~Traces() override { fs::remove_all(folder_); }

  Path overlay(const Path& name, const std::string& backing) {
    std::string header("QFI\xfb\0\0\0\3\0\0\0\0\0\0\0\x14\0\0\0", 19);
    header += static_cast<char>(backing.size());
    fs::create_directories((folder_ / name).parent_path());
    replace_unsynced_file(folder_ / name, header + backing);
    return folder_ / name;
  }

  const Path folder_ = fs::temp_directory_path() / fmt::format("traces-{}", ::getpid());
  const Path disk_ = folder_ / "images/db/disk";
};

TEST_F(Traces, AnOverlayInAnotherDirectoryIsFound) {
  for (const char* name : {"images/db/top", "images/db/below/top", "images/other/top"}) {
    const Path top = overlay(name, disk_);
    EXPECT_THROW(refuse_covered_disks({disk_}), Error) << name;
    fs::remove(top);
  }
}

TEST_F(Traces, OlderOverlaysAndThoseOfOtherDisksDoNotCount) {
  fs::last_write_time(overlay("images/old", disk_), fs::last_write_time(disk_) - 1min);
  overlay("images/copy/top", "disk");
  replace_unsynced_file(folder_ / "images/copy/disk", "data");
  fs::create_directory_symlink(folder_, folder_ / "images/loop");
  EXPECT_NO_THROW(refuse_covered_disks({disk_}));
}

TEST_F(Traces, AMarkIsAboutOneInstanceAndFollowsNoLink) {
  fs::create_symlink(folder_ / "victim", disk_.parent_path() / ".gangway-changed-uuid-2");
  write_change_marks({disk_}, "uuid", 2);
  EXPECT_FALSE(fs::exists(folder_ / "victim"));
  write_change_marks({disk_}, "uuid", 1);
  EXPECT_THROW(refuse_marked_disks({disk_}, "uuid", 1), Error);
  EXPECT_NO_THROW(refuse_marked_disks({disk_}, "uuid", 3));
  remove_change_marks({disk_}, "uuid", 1);
  EXPECT_NO_THROW(refuse_marked_disks({disk_}, "uuid", 1));
}

}  // namespace
}  // namespace gangway::guest::libvirt

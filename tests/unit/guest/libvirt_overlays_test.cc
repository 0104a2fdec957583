#include <gtest/gtest.h>

#include <fstream>

#include "guest/libvirt/definition/change_marks.h"
#include "guest/libvirt/definition/description.h"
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

  // Writes it in place, with clusters of 512 bytes: the header, two levels of tables, and `data`.
  Path image_with(const std::string& data) {
    std::string image(3 * 512, '\0');
    image.replace(0, 4, "QFI\xfb");
    image[15] = 100;  // where the backing file's name is
    image[19] = 4;
    image.replace(100, 4, "disk");
    image[23] = 9;
    image[39] = 1;  // the first level has one entry, and is at 0x200
    image[46] = 2;
    image[512 + 6] = data.empty() ? 0 : 4;
    const Path path = disk_.parent_path() / "scratch";
    std::ofstream(path) << image << data;
    fs::last_write_time(path, fs::last_write_time(disk_) + ++writes_ * 1s);
    return path;
  }

  int writes_ = 0;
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

TEST_F(Traces, AnOverlayAboveAnOldOneIsFound) {
  fs::last_write_time(overlay("images/old", "db/disk"), fs::last_write_time(disk_) - 1min);
  overlay("images/top", "old");
  EXPECT_THROW(refuse_covered_disks({disk_}), Error);
}

TEST_F(Traces, TheSearchEndsAtACircleAndAtAPipe) {
  overlay("images/db/circle", "circle");
  ASSERT_EQ(::mkfifo((folder_ / "images/db/pipe").c_str(), 0600), 0);
  overlay("images/db/top", "pipe");
  EXPECT_NO_THROW(refuse_covered_disks({disk_}));
}

TEST_F(Traces, AScratchFileIsKnownByItsFirstData) {
  const std::string first(512, 'a'), other(512, 'b');
  proto::SavedDomain saved;
  saved.add_idle_overlays(word_for_scratch_file(image_with(first)));
  const Path scratch = image_with(first + other);
  EXPECT_NO_THROW(refuse_covered_disks({disk_}, saved));
  fs::last_write_time(scratch, fs::last_write_time(disk_) + 1min);
  EXPECT_THROW(refuse_covered_disks({disk_}, saved), Error) << "the disk was not written after it";
  image_with(other + first);
  EXPECT_THROW(refuse_covered_disks({disk_}, saved), Error);
}

TEST_F(Traces, AScratchFileMayBeginWithManyZeros) {
  const std::string first = std::string(1000 * size_t{512}, '\0') + std::string(512, 'a');
  proto::SavedDomain saved;
  saved.add_idle_overlays(word_for_scratch_file(image_with(first)));
  image_with(first + std::string(512, 'b'));
  EXPECT_NO_THROW(refuse_covered_disks({disk_}, saved));
}

TEST_F(Traces, AScratchFileThatWasFlushedLateIsPassedOverUntilItIsWritten) {
  const Path scratch = image_with(std::string(512, 'a'));
  fs::last_write_time(scratch, fs::last_write_time(disk_) + 1min);
  proto::SavedDomain saved;
  saved.add_idle_overlays(word_for_scratch_file(scratch));
  EXPECT_NO_THROW(refuse_covered_disks({disk_}, saved));
  fs::last_write_time(scratch, fs::last_write_time(disk_) + 2min);
  EXPECT_THROW(refuse_covered_disks({disk_}, saved), Error);
}

TEST_F(Traces, AScratchFileWithoutDataIsPassedOverOnlyUntilItIsWritten) {
  for (const std::string& data : {std::string(), std::string(512, '\0')}) {
    proto::SavedDomain saved;
    saved.add_idle_overlays(word_for_scratch_file(image_with(data)));
    EXPECT_NO_THROW(refuse_covered_disks({disk_}, saved));
    image_with(data);
    EXPECT_THROW(refuse_covered_disks({disk_}, saved), Error);
  }
}

TEST_F(Traces, ABackingFileThatWasWrittenLastMustBeAsItsHostSawIt) {
  overlay("images/db/middle", "disk");
  const Path top = overlay("images/db/top", "middle");
  fs::last_write_time(top, fs::last_write_time(top) + 1min);
  proto::SavedDomain saved;
  const auto boot = [&](const char* format) {
    const pugi::xml_document xml = parse_xml(fmt::format(
        "<domain><devices><disk><driver type='{}'/><source file='{}'/></disk></devices></domain>",
        format, top.string()));
    refuse_outdated_overlays(nullptr, xml.first_child(), saved);
  };
  EXPECT_NO_THROW(boot("qcow2"));
  EXPECT_TRUE(words_for_backing_files(top).empty());
  fs::last_write_time(disk_, fs::last_write_time(top) + 1ms);
  EXPECT_THROW(boot("qcow2"), Error);
  EXPECT_NO_THROW(boot("raw"));
  for (const std::string& word : words_for_backing_files(top)) saved.add_idle_overlays(word);
  EXPECT_NO_THROW(boot("qcow2"));
  fs::last_write_time(disk_, fs::last_write_time(top) + 2ms);
  EXPECT_THROW(boot("qcow2"), Error);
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

#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "libvirt/connection/xml.h"
#include "libvirt/migration/variables.h"
#include "libvirt/storage/variables_file.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

std::string obstacle(const std::string& xml) {
  return why_variables_stay(parse_xml(xml).first_child());
}

class Variables : public testing::Test {
 protected:
  Variables() { replace_unsynced_file(file_, "old"); }
  std::string xml(std::string_view format) const {
    return fmt::format("<domain><os><nvram format='{}'>{}</nvram></os></domain>", format,
                       file_.string());
  }

  Scratch scratch_;
  const Path directory_ = std::filesystem::canonical(scratch_ / "");
  const Path file_ = directory_ / "VARS";
};

TEST_F(Variables, AreWrittenOnlyOnceTheLedgerHasDecided) {
  variables::expect(directory_, xml("raw"));
  EXPECT_THROW(variables::receive(directory_, "too long"), Error);
  variables::receive(directory_, "new");
  EXPECT_EQ(variables::read(xml("raw")), "old");
  variables::install(directory_);
  EXPECT_EQ(variables::read(xml("raw")), "new");
}

// After a failed sync, only the cache may have them.
TEST_F(Variables, AreWrittenEvenIfTheFileSeemsToHaveThem) {
  const auto long_ago = std::filesystem::last_write_time(file_) - 1h;
  std::filesystem::last_write_time(file_, long_ago);
  variables::expect(directory_, xml("raw"));
  variables::receive(directory_, "old");
  variables::install(directory_);
  EXPECT_GT(std::filesystem::last_write_time(file_), long_ago);
}

TEST_F(Variables, AreNotWrittenThroughALinkThatWasMadeAfterTheCheck) {
  replace_unsynced_file(directory_ / "precious", "own");
  variables::expect(directory_, xml("raw"));
  variables::receive(directory_, "new");
  std::filesystem::remove(file_);
  std::filesystem::create_symlink(directory_ / "precious", file_);
  EXPECT_THROW(variables::install(directory_), Error);
  EXPECT_EQ(read_file(directory_ / "precious"), "own");
  EXPECT_THROW(variables::expect(directory_, xml("raw")), Error);
  EXPECT_NO_THROW(variables::expect(directory_, xml("raw"), {directory_}));
}

TEST_F(Variables, AreCopiedOnlyIntoAnotherLocalFile) {
  proto::VariablesFile copy = variables::copy_of(xml("raw"));
  if (copy.bytes() == 0) GTEST_SKIP() << "the scratch folder is on shared storage";
  replace_unsynced_file(directory_ / "OTHER", "the template");
  std::filesystem::rename(directory_ / "OTHER", file_);
  variables::expect(directory_, xml("raw"));
  EXPECT_TRUE(variables::write_copy(directory_, copy));
  EXPECT_EQ(read_file(file_), "old");

  // The source's guest may have written its own file since.
  copy = variables::copy_of(xml("raw"));
  File::open(file_, O_WRONLY).write(as_bytes(std::string_view("new")));
  EXPECT_FALSE(variables::write_copy(directory_, copy));
  EXPECT_EQ(read_file(file_), "new");
}

TEST_F(Variables, AreNoImageThatNamesAnotherFile) {
  for (const size_t at : {15, 79}) {  // a backing file, and a data file
    std::string header = "QFI\xfb" + std::string(200, 0);
    header[at] = 4;
    replace_unsynced_file(file_, header);
    proto::VariablesFile copy = variables::copy_of(xml("qcow2"));
    if (copy.bytes() == 0) GTEST_SKIP() << "the scratch folder is on shared storage";
    copy.set_identity("another");
    variables::expect(directory_, xml("qcow2"));
    EXPECT_THROW(variables::write_copy(directory_, copy), Error);
  }
}

TEST_F(Variables, InALocalImageAreAnObstacle) {
  EXPECT_EQ(obstacle(xml("raw")), "");
  EXPECT_THAT(obstacle(xml("qcow2")), testing::HasSubstr("virsh resume"));
  EXPECT_THROW(variables::read(xml("qcow2")), Error);
}

}  // namespace
}  // namespace gangway::libvirt

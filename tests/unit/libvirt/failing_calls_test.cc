// A look that fails must never count as "no", and a sync that fails must not be forgotten.
#include <fcntl.h>

#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/kept_state.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/tpm_version.h"
#include "support/qcow2_header.h"
#include "support/scratch.h"
#include "support/sweep.h"

namespace gangway::libvirt {
namespace {

class LooksWithFailingCalls : public testing::Test {
 protected:
  const Scratch scratch_;
  const Path file_ = scratch_.write("file", "content"), folder_ = file_.parent_path();
};

TEST_F(LooksWithFailingCalls, AFileKeepsItsIdentity) {
  expect_no_other_answer(folder_, [&] { return storage_identity(file_); });
  expect_no_other_answer(folder_, [&] { return file_id(file_); });
  expect_no_other_answer(folder_, [&] { return is_on_own_disk(file_); });
  expect_no_other_answer(folder_, [&] { return stamp_of_file(file_); });
}

TEST_F(LooksWithFailingCalls, AnImageKeepsItsBackingFiles) {
  const Path top = scratch_.write("top", qcow2_header("middle", "qcow2"));
  scratch_.write("middle", qcow2_header("file", "raw"));
  const pugi::xml_document xml = parse_xml(
      fmt::format("<domain><devices><disk><driver type='qcow2'/><source file='{}'/></disk>"
                  "</devices></domain>",
                  top.string()));
  const auto count = [&] { return belongings_of(nullptr, xml.first_child(), {}).size(); };
  ASSERT_EQ(count(), 3);
  expect_no_other_answer(folder_, count);
}

TEST_F(LooksWithFailingCalls, ATpmsStateIsKept) {
  const pugi::xml_document xml = parse_xml(
      fmt::format("<domain><devices><tpm><backend type='emulator'><source path='{}'/></backend>"
                  "</tpm></devices></domain>",
                  file_.string()));
  ASSERT_EQ(files_of_tpms(xml).size(), 1);
  expect_no_other_answer(folder_, [&] { return files_of_tpms(xml); });
  expect_no_other_answer(folder_, [&] { return version_of_tpm(file_); });
}

// A domain's name leads to its status file.
TEST_F(LooksWithFailingCalls, ADomainKeepsItsJob) {
  const std::string name = "../../.." + (folder_ / "db").string();
  const auto expect_failure = [&](const std::function<void()>& ask) {
    bool has_thrown = false;
    EXPECT_NE(fail_nth_call(1, folder_, ask, has_thrown), "");
    EXPECT_TRUE(has_thrown);
  };
  proto::LibvirtDomain domain;
  domain.set_name(name);
  expect_failure([&] { has_lasting_job(name); });
  expect_failure([&] { read_status(name); });
  expect_failure([&] { has_process(domain); });
  expect_failure([&] { stamp_of(name); });
  expect_failure([&] { is_autostart_parked(name); });
  expect_failure([&] { park_autostart(name); });
}

// The kernel gives a file a new time when a clean page of it is made dirty.
TEST_F(LooksWithFailingCalls, StateIsWrittenAgainAtEachSync) {
  const auto long_ago = std::filesystem::last_write_time(file_) - 1h;
  const auto prepare = [&] {
    File::open(file_, O_RDONLY).sync();
    std::filesystem::last_write_time(file_, long_ago);
  };
  sweep(
      folder_, prepare, [&] { sync_tree(file_); },
      [&](bool has_thrown) {
        EXPECT_TRUE(has_thrown || std::filesystem::last_write_time(file_) > long_ago);
        EXPECT_EQ(read_file(file_), "content");
      });
}

}  // namespace
}  // namespace gangway::libvirt

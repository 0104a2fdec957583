#include "libvirt/storage/qcow2.h"

#include <gtest/gtest.h>

#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

using std::string_literals::operator""s;

TEST(Qcow2Header, ABackingFilesNameEndsAtANul) {
  const Scratch scratch;
  const std::string name = "/etc/shadow\0/../../images/base.img"s;
  std::string header = "QFI\xfb\0\0\0\2"s + std::string(64, 0) + name;
  header[15] = 72;
  header[19] = static_cast<char>(name.size());
  replace_file(scratch / "image", header);
  EXPECT_EQ(read_qcow2_header(scratch / "image").value().backing_file.native(), "/etc/shadow");
}

}  // namespace
}  // namespace gangway::libvirt

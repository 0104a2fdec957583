#include "libvirt/storage/qcow2.h"

#include <gtest/gtest.h>

#include "support/qcow2_header.h"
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

TEST(Qcow2Chain, EndsAtAFileThatIsDeclaredRaw) {
  const Scratch scratch;
  std::string forged = qcow2_header("secret", "data");
  forged[79] = 4;
  const Path base = scratch.write("base", forged.replace(104, 4, "DATA"));
  const auto chain = links_of_chain(scratch.write("top", qcow2_header("base", "raw")));
  ASSERT_EQ(chain.size(), 2);
  EXPECT_EQ(chain[1].file, base);
  EXPECT_EQ(chain[1].data_file, "");
  EXPECT_EQ(links_of_chain(scratch.write("top", qcow2_header("base", "qcow2"))).at(1).data_file,
            "/data");
}

TEST(Qcow2Chain, DoesNotEndAtANameThatIsFarFromTheStart) {
  const Scratch scratch;
  const Path top = scratch.write("top", qcow2_header("base", "raw", 100'000));
  EXPECT_THAT([&] { links_of_chain(top); }, Fails(Error::kInvalid, "unusual place"));
}

}  // namespace
}  // namespace gangway::libvirt

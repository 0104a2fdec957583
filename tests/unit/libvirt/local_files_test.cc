// What a destination makes of the headers of images that another host has written.
#include "libvirt/checks/local_files.h"

#include "disks/custody.h"
#include "libvirt/connection/xml.h"
#include "support/qcow2_header.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

constexpr uint64_t kMove = 7;

class Headers : public testing::Test {
 protected:
  void check(const std::string& disk, const std::string& base,
             const std::string& format = "qcow2") {
    proto::LibvirtDomain domain;
    domain.add_local_files()->set_path(scratch_.write("base", base));
    domain.add_local_files()->set_path(scratch_ / "db");
    domain.mutable_local_files(1)->set_is_written(true);
    scratch_.write(disks::hidden_name(kMove, domain, 1), disk);
    const pugi::xml_document xml =
        parse_xml(fmt::format("<domain><devices><disk type='file'><driver type='{}'/><source "
                              "file='{}'/></disk></devices></domain>",
                              format, (scratch_ / "db").string()));
    check_headers(nullptr, xml.first_child(), kMove, domain,
                  {scratch_ / "db", kOnlyToRead + (scratch_ / "base").string()});
  }

  const Scratch scratch_;
  const std::string secret_ = scratch_.write("secret", "another tenant's");
};

TEST_F(Headers, MayLeadOnlyToFilesThatTheDomainMayRead) {
  check(qcow2_header("base", "qcow2"), qcow2_header("", ""));
  const auto forbids = Fails(Error::kCorrupt, "does not let it read " + secret_);
  EXPECT_THAT([&] { check(qcow2_header(secret_, "raw"), ""); }, forbids);
  EXPECT_THAT([&] { check(qcow2_header("base", "qcow2"), qcow2_header("./secret", "raw")); },
              forbids);
}

TEST_F(Headers, OfRawImagesAreNotRead) {
  check(qcow2_header(secret_, "raw"), "", "raw");
  check(qcow2_header("base", "raw"), qcow2_header(secret_, "raw"));
}

TEST_F(Headers, MustLeaveNothingForQemuToFind) {
  const auto refuses = Fails(Error::kCorrupt, "is not a raw or a plain qcow2 image");
  EXPECT_THAT([&] { check(qcow2_header("base", ""), "KDMV"); }, refuses);
  EXPECT_THAT([&] { check(qcow2_header("base", "vmdk"), "anything"); }, refuses);
  EXPECT_THAT([&] { check(qcow2_header(secret_, "raw", kMiB), ""); }, refuses);
  EXPECT_THAT([&] { check(qcow2_header("json:{}", "raw"), ""); },
              Fails(Error::kInvalid, "no file"));
  std::string split = qcow2_header("", "data");
  split[79] = 4;
  EXPECT_THAT([&] { check(split.replace(104, 4, "DATA"), ""); }, refuses);
}

}  // namespace
}  // namespace gangway::libvirt

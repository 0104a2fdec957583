// What a destination makes of the headers of images that another host has written.
#include "libvirt/checks/local_files.h"

#include "disks/custody.h"
#include "libvirt/connection/xml.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

constexpr uint64_t kMove = 7;

// A qcow2 header of version 3, with one extension.
std::string header(const std::string& backing, const std::string& format, uint32_t name_at = 512) {
  std::string bytes(name_at + backing.size() + 1, '\0');
  const auto put = [&](size_t at, uint32_t number) {
    store_at(reinterpret_cast<uint8_t*>(&bytes[at]), htobe32(number));
  };
  put(0, 0x514649fb), put(4, 3), put(12, backing.empty() ? 0 : name_at), put(16, backing.size());
  put(100, 104), put(104, format.empty() ? 0 : 0xe2792aca), put(108, format.size());
  return bytes.replace(112, format.size(), format).replace(name_at, backing.size(), backing);
}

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
  check(header("base", "qcow2"), header("", ""));
  const auto forbids = Fails(Error::kCorrupt, "does not let it read " + secret_);
  EXPECT_THAT([&] { check(header(secret_, "raw"), ""); }, forbids);
  EXPECT_THAT([&] { check(header("base", "qcow2"), header("./secret", "raw")); }, forbids);
}

TEST_F(Headers, OfRawImagesAreNotRead) {
  check(header(secret_, "raw"), "", "raw");
  check(header("base", "raw"), header(secret_, "raw"));
}

TEST_F(Headers, MustLeaveNothingForQemuToFind) {
  const auto refuses = Fails(Error::kCorrupt, "is not a raw or a plain qcow2 image");
  EXPECT_THAT([&] { check(header("base", ""), "KDMV"); }, refuses);
  EXPECT_THAT([&] { check(header("base", "vmdk"), "anything"); }, refuses);
  EXPECT_THAT([&] { check(header(secret_, "raw", kMiB), ""); }, refuses);
  EXPECT_THAT([&] { check(header("json:{}", "raw"), ""); }, Fails(Error::kInvalid, "no file"));
  std::string split = header("", "data");
  split[79] = 4;
  EXPECT_THAT([&] { check(split.replace(104, 4, "DATA"), ""); }, refuses);
}

}  // namespace
}  // namespace gangway::libvirt

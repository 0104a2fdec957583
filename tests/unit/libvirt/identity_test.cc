#include <gtest/gtest.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <thread>

#include "libvirt/checks/local_files.h"
#include "libvirt/connection/xml.h"
#include "libvirt/migration/image_links.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/tpm.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

class StorageIdentity : public testing::Test {
 protected:
  // The body has its own table of mounts.
  void test(const std::function<void()>& body) {
    write("table", "");
    std::jthread([&] {
      if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
          ::mount(at("table").c_str(), "/proc/self/mountinfo", "", MS_BIND, nullptr) != 0) {
        GTEST_SKIP() << "needs a mount namespace";
      }
      body();
    }).join();
  }

  Path at(const char* name) const { return fs::weakly_canonical(scratch_ / name); }
  void write(const char* name, const std::string& text) const {
    fs::create_directories(at(name).parent_path());
    std::ofstream(at(name)) << text;
  }
  std::string nfs(const char* source, const char* point) const {
    struct stat status{};
    ::stat(at("table").c_str(), &status);
    return fmt::format("1 1 {}:{} / {} rw - nfs4 {} rw\n", major(status.st_dev),
                       minor(status.st_dev), at(point).string(), source);
  }

  const Scratch scratch_;
};

TEST_F(StorageIdentity, GoesByTheFilesOwnMount) {
  test([&] {
    write("my vms/a/disk", "");
    const auto with = [&](const std::string& table) {
      write("table", table);
      return storage_identity(at("my vms/a/disk"));
    };
    const std::string vms = nfs("nas:/vms", "my\\040vms"), iso = nfs("nas:/iso", "iso");
    const auto identity = with(vms + iso);
    EXPECT_EQ(with(iso + vms), identity);
    EXPECT_EQ(with(iso + nfs("nas:/vms/a", "my\\040vms/a")), identity);
    EXPECT_EQ(with(vms + nfs("nas:/vms/a/disk", "my\\040vms/a/disk")), identity);
    EXPECT_NE(with(nfs("other:/vms", "my\\040vms")), identity);
  });
}

// /proc stands for a type that Gangway does not know, such as most of FUSE's.
TEST(UnknownFileSystem, IsNoPlaceForADiskOrATpm) {
  const disks::Directories directories({"/proc"});
  EXPECT_THAT(why_no_place(nullptr, "/proc/db", directories, ""),
              testing::HasSubstr("may be shared"));
  const pugi::xml_document xml = parse_xml(
      "<domain><devices><tpm><backend type='emulator'><source path='/proc/sys'/></backend></tpm>"
      "</devices></domain>");
  EXPECT_THAT(why_tpm_is_unmovable(xml.first_child()), testing::HasSubstr("may be shared"));
}

// This process stands for a QEMU whose records Gangway does not know.
TEST(OpenDisks, MayHaveBeenExchangedIfQemuDoesNotShowThem) {
  const std::vector<OpenDisk> disks{{.path = "/images/a"}, {.path = "/images/b"}};
  const guest::Process qemu = guest::Process::open(::getpid()).value();
  EXPECT_THAT([&] { check_not_exchanged(disks, qemu); }, Fails(Error::kConflict, "does not show"));
  check_not_exchanged({disks[0], disks[0]}, qemu);
}

TEST_F(StorageIdentity, OfAPlainMappingIsThatOfTheDiskBelow) {
  write("dm-0/dm/uuid", "CRYPT-PLAIN-scratch\n");
  write("dm-0/slaves/sda/size", "1\n");
  EXPECT_EQ(identifier_of_device(at("dm-0")), std::nullopt);
  write("dm-0/slaves/sda/device/wwid", "naa.1\n");
  const auto first = identifier_of_device(at("dm-0"));
  EXPECT_TRUE(first);
  write("dm-0/slaves/sda/device/wwid", "naa.2\n");
  EXPECT_NE(identifier_of_device(at("dm-0")), first);
  write("dm-0/dm/uuid", "LVM-abc\n");
  EXPECT_EQ(identifier_of_device(at("dm-0")), "LVM-abc");
}

// The file's own mount keeps it from getting a link.
TEST_F(StorageIdentity, IsProvedWithoutHardLinks) {
  test([&] {
    write("vms/disk", "data");
    write("table", nfs("nas:/vms", "vms"));
    ASSERT_EQ(::mount(at("vms/disk").c_str(), at("vms/disk").c_str(), "", MS_BIND, nullptr), 0);
    OpenDisk disk{.path = at("vms/disk"), .descriptor = at("vms/disk")};
    disk.facts.set_written(true);
    for (const char* notes : {"source", "destination"}) fs::create_directory(at(notes));
    const ImageLinks source(at("source"), {}, guest::Process(0, File()));
    const ImageLinks destination(at("destination"), {}, guest::Process(0, File()));
    destination.note({disk}, 7);
    const std::vector<uint64_t> proved = source.keep({disk}, 7);
    EXPECT_EQ(fs::hard_link_count(at("vms/disk")), 1);
    EXPECT_NO_THROW(destination.check_seen({proved.begin(), proved.end()}));
    source.settle();  // as on a mirror that was made before the move
    EXPECT_THROW(destination.check_seen({proved.begin(), proved.end()}), Error);
    ::umount2(at("vms/disk").c_str(), MNT_DETACH);
  });
}

TEST_F(StorageIdentity, IsProvedByTheSourcesNewLink) {
  test([&] {
    write("vms/disk", "data");
    write("table", nfs("nas:/vms", "vms"));
    OpenDisk disk{.path = at("vms/disk"), .descriptor = at("vms/disk")};
    disk.facts.set_written(true);
    const auto end = [&](const char* notes) {
      fs::create_directory(at(notes));
      return ImageLinks(at(notes), {}, guest::Process(0, File()));
    };
    const ImageLinks source = end("source"), destination = end("destination");
    destination.note({disk}, 7);
    const std::vector<uint64_t> linked = source.keep({disk}, 7);
    ASSERT_EQ(linked.size(), 1);
    EXPECT_NO_THROW(destination.check_seen({linked[0]}));
    source.settle();  // as on a mirror that was made before the move
    EXPECT_THROW(destination.check_seen({linked[0]}), Error);
  });
}

}  // namespace
}  // namespace gangway::libvirt

#include "libvirt/host/lock_manager.h"

#include <gtest/gtest.h>

#include "libvirt/connection/xml.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

constexpr char kLun[] = "<disk type='block'><source dev='/dev/lun'/></disk>";
constexpr char kCeph[] = "<disk type='network'><source protocol='rbd' name='a/b'/></disk>";

class Locks : public testing::Test {
 protected:
  bool protects(const std::string& manager, const std::string& settings,
                const std::string& devices = kLun, bool is_running = false) {
    scratch_.write("qemu.conf",
                   fmt::format("#lock_manager = 'lockd'\nlock_manager = '{}'", manager));
    scratch_.write(fmt::format("qemu-{}.conf", manager), settings);
    const pugi::xml_document xml = parse_xml("<domain><devices>" + devices + "</devices></domain>");
    const auto is_shared = [&](const Path& folder) { return folder == shared_; };
    return LockManager(shared_.parent_path(), is_shared, scratch_ / "block")
        .protects(xml.select_node("domain/devices/disk").node(), is_running);
  }
  std::string shared(const char* key) const {
    return fmt::format("{} = \"{}\"  # on NFS\n", key, shared_.string());
  }

  const Scratch scratch_;
  const Path shared_ = scratch_ / "shared";
};

TEST_F(Locks, StopASecondCopyOnlyInASharedLockspace) {
  EXPECT_FALSE(protects("lockd", ""));
  EXPECT_FALSE(protects("lockd", "file_lockspace_dir = '/var/lib/libvirt/lockd/files'"));
  EXPECT_FALSE(protects("lockd", "#" + shared("file_lockspace_dir")));
  EXPECT_FALSE(protects("lockd", shared("file_lockspace_dir") + "auto_disk_leases = 0"));
  EXPECT_FALSE(protects("nop", shared("file_lockspace_dir")));
  EXPECT_TRUE(protects("lockd", shared("file_lockspace_dir")));
  EXPECT_FALSE(protects("sanlock", shared("disk_lease_dir")));
  EXPECT_TRUE(protects("sanlock", shared("disk_lease_dir") + "auto_disk_leases = 1"));
}

TEST_F(Locks, CoverADeviceByItsIdOnlyIfItHasThatKindOfId) {
  const auto expect = [&](bool by_lvm, bool by_scsi) {
    EXPECT_EQ(protects("lockd", shared("lvm_lockspace_dir")), by_lvm);
    EXPECT_EQ(protects("lockd", shared("scsi_lockspace_dir")), by_scsi);
  };
  for (const char* folder : {"block/lun/dm", "block/lun/device"})
    std::filesystem::create_directories(scratch_ / folder);
  expect(false, false);
  scratch_.write("block/lun/dm/uuid", "LVM-abc\n");
  expect(true, false);
  scratch_.write("block/lun/dm/uuid", "mpath-36001405\n");
  expect(false, true);
  std::filesystem::remove_all(scratch_ / "block/lun/dm");
  scratch_.write("block/lun/device/vpd_pg83", "");
  expect(false, true);
}

TEST_F(Locks, CoverADiskOnTheNetworkOnlyThroughALease) {
  EXPECT_FALSE(protects("lockd", shared("file_lockspace_dir"), kCeph));
  EXPECT_TRUE(protects("lockd", "", kCeph + std::string("<lease/>")));
}

TEST_F(Locks, CoverARunningDomainOnlyIfItHasTakenItsLease) {
  std::filesystem::create_directory(shared_);
  EXPECT_FALSE(protects("lockd", shared("file_lockspace_dir"), kLun, /*is_running=*/true));
  scratch_.write("shared/0f92e127dc57221ee4399bf15d3258038dd75e051c4547aeb140b545b8aa8065", "");
  EXPECT_TRUE(protects("lockd", shared("file_lockspace_dir"), kLun, /*is_running=*/true));
}

}  // namespace
}  // namespace gangway::libvirt

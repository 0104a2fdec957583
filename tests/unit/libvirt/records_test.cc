#include "libvirt/qemu/records.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "libvirt/qemu/ram_block_record.h"
#include "support/pages.h"

namespace gangway::libvirt {
namespace {

using testing::ElementsAre;

// This process has QEMU's two lists on its heap.
class Records : public testing::Test {
 protected:
  static constexpr uint64_t kRamBytes = 8 * kMiB;

  static uint64_t address_of(const void* object) { return reinterpret_cast<uintptr_t>(object); }

  Records() {
    add(0, "pc.ram", ram_, kRamBytes);
    add(1, "pc.bios", bios_.data(), bios_.size());
    add(2, "", rom_.data(), rom_.size());  // it does not migrate
    add(3, "pc.rom", rom_.data(), rom_.size());
  }
  ~Records() override {
    ::munmap(ram_, kRamBytes);
    ::explicit_bzero(blocks_, sizeof blocks_);
    ::explicit_bzero(&saver_, sizeof saver_);
    ::explicit_bzero(&device_, sizeof device_);
  }

  void add(size_t index, std::string_view name, const void* memory, uint64_t bytes) {
    uint64_t& link = index == 0 ? first_block_ : blocks_[index - 1].record.next;
    link = address_of(&blocks_[index]);
    QemuRamBlock& record = blocks_[index].record;
    record.address = address_of(memory);
    record.bytes = record.max_bytes = bytes;
    record.link_to_it = address_of(&link);
    record.flags = name.empty() ? 0 : QemuRamBlock::kMigrates;
    name.copy(record.padded_name, name.size());
  }

  QemuRecords find() const {
    return QemuRecords(guest::ProcessMemory(guest::Process::open(::getpid()).value(),
                                            {{address_of(ram_), kRamBytes}}));
  }

  void* ram_ =
      ::mmap(nullptr, kRamBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::string bios_ = pages_from(1000, 2);
  std::string rom_ = page_numbered(2000);
  uint64_t first_block_ = 0;
  struct {
    char before[QemuRamBlock::kBytesBefore];
    QemuRamBlock record;
  } blocks_[4] = {};
  uint64_t first_saver_ = address_of(&saver_);
  struct Saver {
    uint64_t next;
    uint64_t link_to_it;
    char name[256];
    uint32_t instance;
    uint32_t unused[5];
    uint64_t handlers;
  };
  Saver saver_{0, address_of(&first_saver_), "ram", 0, {}, 1};
  Saver device_{0, address_of(&saver_.next), "0000:00:05.0/vfio"};
};

TEST_F(Records, HaveTheBlocksThatMigrate) {
  EXPECT_TRUE(find().read_small_blocks() == (SmallBlocks{{"pc.bios", bios_}, {"pc.rom", rom_}}));
  EXPECT_EQ(find().list_large_blocks(), (LargeBlocks{{"pc.ram", kRamBytes}}));
  EXPECT_THAT(find().devices(), ElementsAre("ram 0"));
}

TEST_F(Records, HaveAllOfSeveralLargestBlocks) {
  constexpr uint64_t kHalf = kRamBytes / 2;
  add(0, "pc.ram", ram_, kHalf);
  add(1, "memdimm", static_cast<char*>(ram_) + kHalf, kHalf);
  const guest::Block first{address_of(ram_), kHalf}, second{address_of(ram_) + kHalf, kHalf};
  for (const auto& blocks : {std::vector{first, second}, std::vector{second, first}}) {
    const QemuRecords records(
        guest::ProcessMemory(guest::Process::open(::getpid()).value(), blocks));
    EXPECT_EQ(records.list_large_blocks(), (LargeBlocks{{"memdimm", kHalf}, {"pc.ram", kHalf}}));
  }
}

TEST_F(Records, TakeOnlyTheSmallBlocksWhoseSizeIsRight) {
  const SmallBlocks sent{{"pc.bios", pages_from(3000, 2)},
                         {"pc.rom", pages_from(4000, 2)},
                         {"", page_numbered(5000)},
                         {"other", page_numbered(6000)}};
  EXPECT_THAT(find().write_small_blocks(sent), ElementsAre("pc.bios"));
  EXPECT_TRUE(bios_ == sent.at("pc.bios") && rom_ == page_numbered(2000));
}

TEST_F(Records, NameADeviceThatTheSaveWouldLeaveOut) {
  saver_.next = address_of(&device_);
  EXPECT_EQ(find().find_unsaved_device(), "");
  device_.handlers = 1;
  EXPECT_EQ(find().find_unsaved_device(), "0000:00:05.0/vfio");
  saver_.handlers = 0;
  EXPECT_THROW(find().find_unsaved_device(), Error) << "the records have another form";
}

TEST_F(Records, ShowABlockThatHasChangedOrGone) {
  const QemuRecords records = find();
  const SmallBlocks before = records.read_small_blocks();
  EXPECT_THAT(differing_blocks(before, records.read_small_blocks()), ElementsAre());
  bios_.back() ^= 1;
  EXPECT_THAT(differing_blocks(before, records.read_small_blocks()), ElementsAre("pc.bios"));
  blocks_[2].record.next = 0;
  EXPECT_THAT(differing_blocks(before, records.read_small_blocks()),
              ElementsAre("pc.bios", "pc.rom"));
}

TEST_F(Records, AreNotReadOnceTheyHaveLeftTheirList) {
  const QemuRecords records = find();
  first_block_ = address_of(&blocks_[1]);
  EXPECT_THROW(records.read_small_blocks(), Error);
  EXPECT_THROW(find(), Error);
}

}  // namespace
}  // namespace gangway::libvirt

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
  }

  void add(size_t index, std::string_view name, const void* memory, uint64_t bytes) {
    uint64_t& link = index == 0 ? first_block_ : blocks_[index - 1].record.next;
    link = address_of(&blocks_[index]);
    QemuRamBlock& record = blocks_[index].record;
    record.address = address_of(memory);
    record.bytes = record.max_bytes = bytes;
    record.link_to_it = address_of(&link);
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
  struct {
    uint64_t next;
    uint64_t link_to_it;
    char name[256];
    uint32_t instance;
  } saver_{0, address_of(&first_saver_), "ram", 0};
};

TEST_F(Records, HaveTheSmallBlocksThatMigrate) {
  EXPECT_TRUE(find().read_small_blocks() == (SmallBlocks{{"pc.bios", bios_}, {"pc.rom", rom_}}));
  EXPECT_THAT(find().devices(), ElementsAre("ram 0"));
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

// A real QEMU has a virtio-mem device in a private memfd. The test is its guest's driver, by qtest.
#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "libvirt/qemu/domain_memory.h"
#include "libvirt/qemu/ram_blocks.h"
#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

using enum guest::Residence;

constexpr PageNumber kBlockPages = 2 * kMiB / kPageSize, kDevicePages = 256 * kBlockPages;

class VirtioMem : public testing::Test {
 protected:
  VirtioMem() {
    const Path answers = scratch_ / "answers", pid = scratch_ / "pid";
    const Path halts = scratch_.write("bios", std::string(64 * kKiB, '\xf4'));
    ::mkfifo(answers.c_str(), 0600);
    const std::string command = fmt::format(
        "exec qemu-system-x86_64 -bios {} -qtest stdio -qtest-log /dev/null -nodefaults "
        "-display none -m 32M,maxmem=1G -object memory-backend-memfd,id=m,size=512M,share=off "
        "-device virtio-mem-pci,memdev=m,requested-size=64M,block-size=2M,addr=4,memaddr={} "
        "-pidfile {} >{}",
        halts.string(), kGuestAddress, pid.string(), answers.string());
    orders_ = ::popen(command.c_str(), "w");
    answers_.open(answers);
    start_device();
    const auto qemu = guest::Process::open(std::stoi(read_file(pid))).value();
    large_.emplace(qemu, find_large_blocks(qemu));
    memory_.emplace(*large_, scratch_ / "annex");
  }
  ~VirtioMem() override {
    large_->process().kill();
    ::pclose(orders_);
  }

  // It gets one request. Returns once QEMU has answered that.
  void plug(uint64_t first_block, uint16_t blocks) {
    set('q', kRequest + 8, kGuestAddress + first_block * 2 * kMiB);
    set('w', kRequest + 16, blocks);
    set('q', kDescriptors, kRequest);
    set('q', kDescriptors + 8, 24 | uint64_t{0x0001'0001} << 32);  // and on to the next
    set('q', kDescriptors + 16, kReply);
    set('q', kDescriptors + 24, 10 | uint64_t{2} << 32);  // for the device to write
    set('w', kAvailable + 2, 1);
    set('w', kRegisters + 0x3000, 0);
    while (get_word(kUsed + 2) == 0) continue;
    ASSERT_EQ(get_word(kReply), 0);
  }

  guest::Residence at(PageNumber page) { return memory_->residence({&page, 1})[0]; }

  std::optional<guest::ProcessMemory> large_;
  std::optional<DomainMemory> memory_;  // the device's block is the largest, and so the first

 private:
  static constexpr uint64_t kGuestAddress = 4 * kGiB, kRegisters = 0xe000'0000;
  static constexpr uint64_t kDescriptors = 0x10000, kAvailable = 0x11000, kUsed = 0x12000;
  static constexpr uint64_t kRequest = 0x13000, kReply = 0x14000;

  std::string order(const std::string& line) {
    fmt::print(orders_, "{}\n", line);
    std::fflush(orders_);
    std::string answer;
    if (!std::getline(answers_, answer) || !answer.starts_with("OK"))
      throw std::runtime_error(line + ": " + answer);
    return answer.substr(2);
  }
  void set(char width, uint64_t address, uint64_t value) {
    order(fmt::format("write{} {} {}", width, address, value));
  }
  uint64_t get_word(uint64_t address) {
    return std::stoull(order(fmt::format("readw {}", address)), nullptr, 16);
  }

  // The offsets are those of PCI's header, and of virtio's common configuration.
  void start_device() {
    for (const auto& [offset, value] : {std::pair{0x20, kRegisters}, {0x24, 0}, {0x04, 6}}) {
      order(fmt::format("outl 0xcf8 {}", 0x8000'0000 | 4 << 11 | offset));
      order(fmt::format("outl 0xcfc {}", value));
    }
    set('b', kRegisters + 0x14, 3);
    set('l', kRegisters + 0x0c, 2);  // the driver leaves unplugged memory alone
    set('l', kRegisters + 0x08, 1);
    set('l', kRegisters + 0x0c, 1);  // virtio 1.0
    set('b', kRegisters + 0x14, 11);
    set('l', kRegisters + 0x20, kDescriptors);
    set('l', kRegisters + 0x28, kAvailable);
    set('l', kRegisters + 0x30, kUsed);
    set('w', kRegisters + 0x1c, 1);
    set('b', kRegisters + 0x14, 15);
  }

  const Scratch scratch_;
  FILE* orders_ = nullptr;
  std::ifstream answers_;
};

TEST_F(VirtioMem, HasHolesOnlyWhereItIsUnplugged) {
  EXPECT_EQ(memory_->end_of_hole({0, kDevicePages}), kDevicePages);
  plug(7, 3);
  EXPECT_EQ(memory_->end_of_hole({0, kDevicePages}), 7 * kBlockPages);
  EXPECT_EQ(at(7 * kBlockPages - 1), kHole);
  EXPECT_EQ(at(7 * kBlockPages), kElsewhere);
  EXPECT_EQ(at(10 * kBlockPages - 1), kElsewhere);
  EXPECT_EQ(memory_->end_of_hole({10 * kBlockPages, kDevicePages}), kDevicePages);
}

// As at a destination, which has not loaded the device's state yet.
TEST_F(VirtioMem, HasNoHoleWhereUnpluggedMemoryWasWritten) {
  const PageNumber page = 5 * kBlockPages;
  memory_->write({&page, 1}, as_bytes(page_numbered(1)));
  EXPECT_EQ(at(page), kResident);
  EXPECT_EQ(memory_->end_of_hole({0, kDevicePages}), page);
}

}  // namespace
}  // namespace gangway::libvirt

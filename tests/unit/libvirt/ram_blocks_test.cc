#include "libvirt/qemu/ram_blocks.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"

namespace gangway::libvirt {
namespace {

using testing::ElementsAre;

// A block of this process, mapped and recorded as QEMU does it.
class FakeRamBlock {
 public:
  FakeRamBlock(uint64_t bytes, std::string_view name) : bytes_(bytes), max_bytes_(bytes) {
    address_ = ::mmap(nullptr, bytes + kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ::mprotect(address_, bytes, PROT_READ | PROT_WRITE);
    ::madvise(address_, bytes, MADV_DONTFORK);
    name.copy(name_, name.size());
  }
  FakeRamBlock(const FakeRamBlock&) = delete;
  ~FakeRamBlock() {
    ::munmap(address_, bytes_ + kPageSize);
    ::explicit_bzero(name_, sizeof name_);
  }

  guest::Block block() const { return {reinterpret_cast<uintptr_t>(address_), max_bytes_}; }

 private:
  void* address_;
  [[maybe_unused]] uint64_t before_sizes_[2] = {};
  uint64_t bytes_;
  uint64_t max_bytes_;
  [[maybe_unused]] uint32_t before_name_[3] = {};
  char name_[256] = {};
};

auto add(uint64_t bytes, std::string_view name) {
  return std::make_unique<FakeRamBlock>(bytes, name);
}
std::vector<guest::Block> find_own() {
  return find_large_blocks(guest::Process::open(::getpid()).value());
}

TEST(RamBlocks, AreOrderedBySizeAndThenByName) {
  const auto small = add(2 * kMiB, "acpi");
  const auto second = add(8 * kMiB, "ram-node1");
  const auto display = add(4 * kMiB, "0000:00:02.0/vga.vram");
  const auto first = add(8 * kMiB, "ram-node0");
  const auto third = add(8 * kMiB, "ram-node2");
  EXPECT_THAT(find_own(),
              ElementsAre(first->block(), second->block(), third->block(), display->block()));
}

TEST(RamBlocks, NeedNamesOnlyIfTheirSizesAreEqual) {
  const auto smaller = add(5 * kMiB, "");
  const auto larger = add(6 * kMiB, "");
  EXPECT_THAT(find_own(), ElementsAre(larger->block(), smaller->block()));
  const auto twin = add(6 * kMiB, "ram-node1");
  EXPECT_THAT(find_own, testing::ThrowsMessage<Error>(testing::HasSubstr("names were not found")));
}

TEST(RamBlocks, AreFoundAnywhereInAHeapOfAnySize) {
  constexpr uint64_t kHeapBytes = 4 * kGiB;
  auto* heap = static_cast<char*>(::mmap(nullptr, kHeapBytes, PROT_READ | PROT_WRITE,
                                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  auto* second = new (heap + 8) FakeRamBlock(6 * kMiB, "ram-node1");
  for (uint64_t at = 3 * kGiB; at < 3 * kGiB + kMiB; at += kPageSize) {  // one is between two parts
    if (at % (128 * kKiB) != 0 && (reinterpret_cast<uintptr_t>(heap) + at) % kMiB != 0) continue;
    auto* first = new (heap + at - 16) FakeRamBlock(6 * kMiB, "ram-node0");
    EXPECT_THAT(find_own(), ElementsAre(first->block(), second->block()));
    std::destroy_at(first);
  }
  std::destroy_at(second);
  ::munmap(heap, kHeapBytes);
}

TEST(RamBlocks, PassOverAHeapThatCannotBeRead) {
  // It stands for one that has gone since it was listed.
  void* heap = ::mmap(nullptr, 4 * kPageSize, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const auto named = add(6 * kMiB, "ram-node0");
  const auto nameless = add(6 * kMiB, "");  // so every heap is searched
  EXPECT_THAT(find_own, testing::ThrowsMessage<Error>(testing::HasSubstr("names were not found")));
  ::munmap(heap, 4 * kPageSize);
}

}  // namespace
}  // namespace gangway::libvirt

#include "guest/process/process_memory.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/tracking/sweep.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::guest {
namespace {

// Memory as QEMU maps it: not inherited by a child, and followed by a guard page.
Block map_ram(size_t pages) {
  void* ram =
      ::mmap(nullptr, (pages + 1) * kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ::mprotect(ram, pages * kPageSize, PROT_READ | PROT_WRITE);
  ::madvise(ram, pages * kPageSize, MADV_DONTFORK);
  return {reinterpret_cast<uintptr_t>(ram), pages * kPageSize};
}

char* pointer_to(const Block& block) {
  return reinterpret_cast<char*>(block.address);  // NOLINT(performance-no-int-to-ptr)
}

Process self() { return Process::open(::getpid()).value(); }

TEST(ProcessMemory, FindsEachRamBlockOnceEvenIfTheKernelHasSplitItsMapping) {
  const Block whole = map_ram(8);
  const Block split = map_ram(8);
  ::madvise(pointer_to(split), 2 * kPageSize, MADV_DONTDUMP);
  EXPECT_THAT(find_ram_blocks(self()), testing::IsSupersetOf({whole, split}));
}

TEST(ProcessMemory, NumbersPagesAcrossBlocksInTheOrderGiven) {
  const Block first = map_ram(3000);
  const Block second = map_ram(2);
  ProcessMemory memory(self(), {first, second});
  ASSERT_EQ(memory.pages(), 3002);
  memory.write(numbers_in({0, 3002}), as_bytes(pages_from(0, 3002)));
  EXPECT_TRUE(std::string_view(pointer_to(second), second.bytes) == pages_from(3000, 2));

  std::vector<PageNumber> scattered;
  std::string expected;
  for (PageNumber page = 1; page < 3002; page += 2) {
    scattered.push_back(page);
    expected += page_numbered(page);
  }
  const Buffer copies(expected.size());
  memory.read(scattered, copies.span());
  EXPECT_TRUE(as_text(copies.span()) == expected);
  ::munmap(pointer_to(first), first.bytes);  // or later tests would find it among their blocks
}

// Puts a file in the place of the block, as when a DIMM is exchanged. None of its pages is mapped.
void map_file_over(const Block& block, int sharing, std::string_view content) {
  const File file(::memfd_create("dimm", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(file.descriptor(), block.bytes), 0);
  ASSERT_EQ(::pwrite(file.descriptor(), content.data(), content.size(), 0), content.size());
  ASSERT_NE(::mmap(pointer_to(block), block.bytes, PROT_READ | PROT_WRITE, sharing | MAP_FIXED,
                   file.descriptor(), 0),
            MAP_FAILED);
}

// A written page of a private mapping may be in swap, while its file has a hole there.
TEST(ProcessMemory, HasNoHolesInAPrivateMappingOfAFile) {
  const Block block = map_ram(8);
  EXPECT_TRUE(ProcessMemory(self(), {block}).is_hole({0, 8}));
  map_file_over(block, MAP_PRIVATE, "");
  EXPECT_THAT(ProcessMemory(self(), {block}).residence(numbers_in({0, 8})),
              testing::Each(Residence::kElsewhere));
}

TEST(ProcessMemory, HasOnlyTheHolesOfASharedFile) {
  using enum Residence;
  const Block block = map_ram(6);
  map_file_over(block, MAP_SHARED, page_numbered(1));
  pointer_to(block)[3 * kPageSize] = 1;
  ::madvise(pointer_to(block), block.bytes, MADV_DONTNEED);  // as if another process had written
  EXPECT_THAT(ProcessMemory(self(), {block}).residence(numbers_in({0, 6})),
              testing::ElementsAre(kElsewhere, kHole, kHole, kElsewhere, kHole, kHole));
}

TEST(ProcessMemory, IsSweptWithoutFillingSharedMemory) {
  const Block block = map_ram(8);
  map_file_over(block, MAP_SHARED, "");
  const ProcessMemory memory(self(), {block});
  EXPECT_THAT(result_of(sweep(memory, page::DigestTable(memory.pages()), Priority::kNormal)),
              testing::IsEmpty());
  std::array<unsigned char, 8> is_allocated{};
  ASSERT_EQ(::mincore(pointer_to(block), block.bytes, is_allocated.data()), 0);
  EXPECT_THAT(is_allocated, testing::Each(0));
}

TEST(ProcessMemory, FillsNoSharedPageBesideThoseThatAreInUse) {
  const Block first = map_ram(2), shared = map_ram(8);
  map_file_over(shared, MAP_SHARED, page_numbered(1));  // only another process has written that
  ::madvise(pointer_to(shared), shared.bytes, MADV_NOHUGEPAGE);
  ProcessMemory memory(self(), {first, shared});
  EXPECT_TRUE(memory.populate({0, 10}));
  memory.write(std::array<PageNumber, 3>{1, 5, 6}, as_bytes(pages_from(2, 3)));
  const Buffer copies(10 * kPageSize);
  std::ranges::fill(copies.span(), 'x');
  memory.read(numbers_in({0, 10}), copies.span());
  const auto zeros = [](size_t pages) { return std::string(pages * kPageSize, '\0'); };
  EXPECT_TRUE(as_text(copies.span()) == zeros(1) + page_numbered(2) + page_numbered(1) + zeros(2) +
                                            pages_from(3, 2) + zeros(3));
  std::array<unsigned char, 8> is_allocated{};
  ASSERT_EQ(::mincore(pointer_to(shared), shared.bytes, is_allocated.data()), 0);
  EXPECT_THAT(is_allocated, testing::ElementsAre(1, 0, 0, 1, 1, 0, 0, 0));
}

TEST(ProcessMemory, FindsTheFewChunksThatAreUsedAmongManyHoles) {
  constexpr PageNumber kPages = 8 * kGiB / kPageSize, kFirst = 700, kSecond = kPages - 1;
  for (const bool is_shared : {false, true}) {
    const Block low = map_ram(1000), high = map_ram(kPages - 1000);
    if (is_shared) map_file_over(high, MAP_SHARED, "");
    ::madvise(pointer_to(low), low.bytes, MADV_NOHUGEPAGE);
    ::madvise(pointer_to(high), high.bytes, MADV_NOHUGEPAGE);
    ProcessMemory memory(self(), {low, high});
    page::DigestTable table(kPages);
    memory.write(std::array{kFirst, kSecond}, as_bytes(pages_from(1, 2)));
    table.set(9000, page::hash_pages(as_bytes(page_numbered(1)))[0]);

    EXPECT_EQ(memory.end_of_hole({0, kPages}), kFirst);
    EXPECT_EQ(memory.end_of_hole({kFirst + 1, kPages}), kSecond);
    EXPECT_EQ(memory.end_of_hole({kFirst + 1, 5000}), 5000);
    EXPECT_EQ(result_of(UsedMemory::find(memory, table, compute())).pages(), 3 * 512);
    EXPECT_THAT(result_of(sweep(memory, table, Priority::kNormal)),
                testing::ElementsAre(kFirst, 9000, kSecond));
    for (const Block& block : {low, high}) ::munmap(pointer_to(block), block.bytes);
  }
}

TEST(ProcessMemory, IsSweptRightlyAfterABlockHasBeenExchanged) {
  for (const bool was_a_file : {false, true}) {
    const Block block = map_ram(8);
    if (was_a_file) map_file_over(block, MAP_SHARED, "");
    const ProcessMemory memory(self(), {block});
    const page::DigestTable zeros(memory.pages());
    map_file_over(block, MAP_SHARED, pages_from(1, 2));
    EXPECT_THAT(result_of(sweep(memory, zeros, Priority::kNormal)), testing::ElementsAre(0, 1));
  }
}

TEST(ProcessMemory, ThrowsOnceItsProcessHasGone) {
  const Buffer page(kPageSize);
  const pid_t child = ::fork();
  while (child == 0) ::pause();
  ProcessMemory memory(Process::open(child).value(),
                       {{reinterpret_cast<uintptr_t>(page.data()), kPageSize}});
  const std::array<PageNumber, 1> only{};
  memory.read(only, page.span());
  memory.process().kill();
  EXPECT_THROW(memory.read(only, page.span()), Error);
  ::waitpid(child, nullptr, 0);
  EXPECT_THROW(memory.write(only, page.span()), Error);
}

}  // namespace
}  // namespace gangway::guest

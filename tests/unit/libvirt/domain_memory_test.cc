#include "libvirt/qemu/domain_memory.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include "support/pages.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

// A block of this process, mapped as QEMU does it.
class Mapped {
 public:
  explicit Mapped(const std::string& content) : bytes_(content.size()) {
    address_ = ::mmap(nullptr, bytes_ + kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ::mprotect(address_, bytes_, PROT_READ | PROT_WRITE);
    ::madvise(address_, bytes_, MADV_DONTFORK);
    content.copy(static_cast<char*>(address_), bytes_);
  }
  Mapped(const Mapped&) = delete;
  ~Mapped() { ::munmap(address_, bytes_ + kPageSize); }

  guest::Block block() const { return {reinterpret_cast<uintptr_t>(address_), bytes_}; }

 private:
  void* address_;
  size_t bytes_;
};

class Annex : public testing::Test {
 protected:
  static constexpr PageNumber kFirst = 600;

  static std::string read(const DomainMemory& memory, const std::vector<PageNumber>& pages) {
    const Buffer content(pages.size() * kPageSize);
    memory.read(pages, content.span());
    return std::string(as_text(content.span()));
  }

  const Scratch scratch_;
  const Mapped ram_{pages_from(1, kFirst)};
  SmallBlocks small_{{"bios", page_numbered(1000) + zero_pages(1) + page_numbered(1001)}};
  guest::ProcessMemory large_{guest::Process::open(::getpid()).value(), {ram_.block()}};
  DomainMemory source_{large_, scratch_ / "source"};
  DomainMemory destination_{large_, scratch_ / "destination"};
};

TEST_F(Annex, FollowsTheLargeBlocksAndOutlastsItsDaemon) {
  source_.fill_annex(small_);
  const DomainMemory later(large_, scratch_ / "source");
  EXPECT_THAT(differing_pages(read(later, {kFirst - 1, kFirst, kFirst + 1, kFirst + 2, 0}),
                              page_numbered(kFirst) + pages_from(1000, 2) + pages_from(0, 2)),
              testing::IsEmpty());
}

TEST_F(Annex, KeepsTheSizeThatWasChosenWithinItsLimits) {
  EXPECT_EQ(source_.annex_pages(), 1024) << "as an instance of 0.2.0 has";
  DomainMemory::set_annex_pages(scratch_ / "large", 2000);
  DomainMemory(large_, scratch_ / "large").fill_annex({{"roms", pages_from(1000, 2000)}});
  const DomainMemory later(large_, scratch_ / "large");
  EXPECT_EQ(later.pages(), kFirst + 2000);
  EXPECT_TRUE(read(later, {kFirst + 1999}) == page_numbered(2999));
  DomainMemory::set_annex_pages(scratch_ / "huge", UINT32_MAX);
  EXPECT_EQ(DomainMemory(large_, scratch_ / "huge").annex_pages() * kPageSize,
            kMaxSmallBlocksBytes);
}

TEST_F(Annex, ReportsThePagesThatItChanges) {
  const auto count_written = [&] {
    return source_.take_changes({kFirst, kFirst + 10}, guest::Protect::kAtOnce)
        .value()
        .written.size();
  };
  source_.fill_annex(small_);
  EXPECT_EQ(count_written(), 2);
  small_["a rom"] = page_numbered(2000) + page_numbered(2000) + page_numbered(1001);
  source_.fill_annex(small_);
  EXPECT_EQ(count_written(), 1) << "the others keep their places, and none gets two";
  source_.fill_annex(small_);
  EXPECT_EQ(count_written(), 0);
  small_.erase("a rom");
  source_.fill_annex(small_);
  EXPECT_TRUE(read(source_, {kFirst + 2}) == zero_pages(1));
}

TEST_F(Annex, LeavesOnlyChangedPagesInTheDeviceState) {
  source_.fill_annex(small_);
  const std::vector<PageNumber> moved{kFirst, kFirst + 1};
  destination_.write(moved, as_bytes(read(source_, moved)));
  small_["acpi"] = page_numbered(1001) + page_numbered(7) + zero_pages(1) + page_numbered(1000);
  proto::DomainState state;
  EXPECT_EQ(source_.add_small_blocks(small_, state), 1);
  EXPECT_LT(state.ByteSizeLong(), kPageSize + 100);
  EXPECT_TRUE(destination_.small_blocks_of(state) == small_);
}

TEST_F(Annex, RefusesGarbledSmallBlocks) {
  source_.fill_annex(small_);
  using Codes = std::vector<uint32_t>;
  const auto state_of = [](const Codes& codes, size_t other_bytes, int blocks = 1) {
    proto::DomainState state;
    for (int i = 0; i < blocks; ++i) {
      proto::DomainState::SmallBlock& block = *state.add_small_blocks();
      block.set_name(std::to_string(i));
      block.mutable_pages()->Add(codes.begin(), codes.end());
      block.set_other_pages(std::string(other_bytes, 'o'));
    }
    return state;
  };
  EXPECT_EQ(source_.small_blocks_of(state_of({0, 1, 3}, kPageSize)).at("0").size(), 3 * kPageSize);
  proto::DomainState twice = state_of({0}, 0, 2);
  twice.mutable_small_blocks(1)->set_name("0");
  for (const proto::DomainState& state :
       {state_of({}, 0), state_of({4}, 0), state_of({UINT32_MAX}, 0), state_of({1}, 10),
        state_of({0}, kPageSize), state_of(Codes(513), 0), state_of(Codes(512), 0, 49), twice}) {
    EXPECT_THROW(source_.small_blocks_of(state), Error);
  }
}

}  // namespace
}  // namespace gangway::libvirt

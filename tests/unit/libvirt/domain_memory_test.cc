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
  const std::string stream =
      "a" + page_numbered(1001) + "b" + page_numbered(7) + page_numbered(1000) + "c";
  proto::DomainState state;
  state.set_stream(stream);
  const std::vector<size_t> offsets{1, 2 + kPageSize, 2 + 2 * kPageSize};
  EXPECT_EQ(source_.refer_to_annex(state, offsets), 1);
  EXPECT_TRUE(state.stream() == "ab" + page_numbered(7) + "c");
  EXPECT_TRUE(destination_.whole_stream(state) == stream);
}

TEST_F(Annex, RefusesGarbledReferences) {
  source_.fill_annex(small_);
  using References = std::vector<std::pair<uint32_t, uint32_t>>;
  for (const References& references :
       {References{{4, 0}}, References{{0, 2}}, References{{2, 0}, {1, 0}}, References(30'000)}) {
    proto::DomainState state;
    state.set_stream("abc");
    for (const auto& [offset, page] : references) {
      proto::DomainState::Reference& reference = *state.add_references();
      reference.set_offset(offset);
      reference.set_page(page);
    }
    EXPECT_THROW(source_.whole_stream(state), Error);
  }
}

}  // namespace
}  // namespace gangway::libvirt

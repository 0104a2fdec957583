#include "guest/local_guest.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "support/inert_guest.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::guest {
namespace {

// Its process takes a while to come up, and its memory is never touched.
class SlowStarter final : public InertVmm {
 public:
  static constexpr size_t kBytes = 3 * kGiB;

  ~SlowStarter() override { ::munmap(memory_, kBytes); }

  MutableBytes bytes() const override { return {static_cast<uint8_t*>(memory_), kBytes}; }
  std::optional<std::vector<PageRange>> take_dirty(PageRange within) override {
    pages_scanned += within.end - within.begin;
    if (!is_up_) {
      ++waiters;
      std::this_thread::sleep_for(200ms);
      is_up_ = true;
    }
    return std::vector<PageRange>();
  }

  std::atomic<int> waiters = 0;
  std::atomic<size_t> pages_scanned = 0;

 private:
  void* const memory_ = ::mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::atomic<bool> is_up_ = false;
};

// The vault's disks are served by the same few threads.
TEST(LocalGuest, OnlyOneThreadWaitsForALargeGuestsProcessToComeUp) {
  auto process = std::make_unique<SlowStarter>();
  const SlowStarter& starter = *process;
  LocalGuest copy({}, InstanceId{1}, std::move(process), /*empty=*/true);
  result_of(copy.scan(Priority::kNormal));
  EXPECT_EQ(starter.waiters, 1);
  EXPECT_EQ(starter.pages_scanned, copy.pages());
}

class StillGuest final : public InertVmm {
 public:
  explicit StillGuest(size_t pages) : memory_(Buffer::copy_of(as_bytes(pages_from(0, pages)))) {}
  MutableBytes bytes() const override { return memory_.span(); }

 private:
  const Buffer memory_;
};

TEST(LocalGuest, SweepsOutExactlyThePagesThatDiffer) {
  constexpr PageNumber kPages = 2500;
  auto process = std::make_unique<StillGuest>(kPages);
  const MutableBytes memory = process->bytes();
  LocalGuest guest({}, InstanceId{1}, std::move(process), /*empty=*/false);
  const std::vector<PageNumber> all = numbers_in({0, kPages});
  result_of(guest.rehash(all, compute(), Priority::kNormal));
  const std::vector<PageNumber> flipped{0, 1023, 1024, kPages - 1};
  for (const PageNumber page : flipped) page::page_at(memory, page).back() ^= 0x80;
  EXPECT_EQ(result_of(guest.sweep(Priority::kUrgent)), flipped);
}

}  // namespace
}  // namespace gangway::guest

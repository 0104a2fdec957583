#include "guest/local_guest.h"

#include <gtest/gtest.h>

#include "support/inert_guest.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::guest {
namespace {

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

#include "agent/compression_trials.h"

#include <gmock/gmock.h>

#include "support/plain_memory.h"
#include "support/similar_guest.h"
#include "support/waiting.h"

namespace gangway::agent {
namespace {

class StillMemory : public guest::PlainMemory {
 public:
  explicit StillMemory(const std::string& content) : bytes_(Buffer::copy_of(as_bytes(content))) {}
  MutableBytes bytes() const override { return bytes_.span(); }

 private:
  const Buffer bytes_;
};

guest::LocalGuest::Compression trial_of(const std::string& content) {
  const StillMemory memory(content);
  return result_of(try_compression(memory, [] { return false; }));
}

// Heap pages, which make the trial worth while, among pages of text.
std::string heap_and_text(size_t pages, uint64_t first_heap_page) {
  std::string memory;
  for (size_t i = 0; i < pages; ++i)
    memory += i % 8 == 0 ? text_page(i) : heap_page((first_heap_page + i) * kPageSize);
  return memory;
}

TEST(CompressionTrials, SeeNearTwinsThatAreFarApart) {
  constexpr size_t kPages = 2048;
  constexpr uint64_t kHeap = 0x7f0000000;
  const std::string first = heap_and_text(kPages, kHeap);
  std::string twins = first;
  for (size_t page = 0; page < kPages; ++page) twins[page * kPageSize + 100] ^= 1;
  const double left_alone = 1 - trial_of(first).similarity_saving;
  const double left_with_twins = 1 - trial_of(first + twins).similarity_saving;
  EXPECT_NEAR(left_with_twins / left_alone, 0.55, 0.15);
}

TEST(CompressionTrials, SayNothingOfMemoryWithNothingToFind) {
  const auto found = trial_of(pages_from(1, 1024));
  EXPECT_EQ(found.share, 0);
  EXPECT_EQ(found.similarity_saving, 0);
}

}  // namespace
}  // namespace gangway::agent

#include "dedup/cache_labels.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

namespace gangway::dedup {
namespace {

using testing::ElementsAre;

class Labels : public testing::Test {
 protected:
  static CacheLabels::Label label_of(uint64_t number) {
    return {.frame = {.fingerprints = std::vector<page::Fingerprint>(number, number)},
            .place = {.offset = 100 * number, .size = 100},
            .plain_size = number * kPageSize};
  }
  void add(std::initializer_list<uint64_t> numbers) {
    CacheLabels labels(file_);
    labels.read();
    for (const uint64_t number : numbers) labels.add(label_of(number));
  }
  std::vector<uint64_t> numbers() const {
    std::vector<uint64_t> found;
    for (const CacheLabels::Label& label : CacheLabels(file_).read().in_memory) {
      const uint64_t number = found.emplace_back(label.place.offset / 100);
      EXPECT_EQ(label.frame.fingerprints, label_of(number).frame.fingerprints);
      EXPECT_EQ(label.plain_size, label_of(number).plain_size);
    }
    return found;
  }

  const std::shared_ptr<const File> file_ =
      std::make_shared<File>(::memfd_create("labels", MFD_CLOEXEC));
};

TEST_F(Labels, LeaveOutTheFramesThatHaveSpilled) {
  add({1, 2, 3});
  CacheLabels(file_).note_spilled(2);
  add({4});
  EXPECT_THAT(numbers(), ElementsAre(3, 4));
  EXPECT_EQ(CacheLabels(file_).read().spilled, 2);
}

TEST_F(Labels, GoOnAfterTheLastWholeOne) {
  add({1});
  const uint64_t whole = file_->size();
  add({20});
  for (uint64_t size = file_->size() - 1; size >= whole; --size) {
    add({20});
    ASSERT_EQ(::ftruncate(file_->descriptor(), size), 0);
    add({2});
    EXPECT_THAT(numbers(), ElementsAre(1, 2));
    ASSERT_EQ(::ftruncate(file_->descriptor(), whole), 0);
  }
}

TEST_F(Labels, OfAnotherVersionAreDropped) {
  add({1});
  file_->write_at(0, as_bytes("?"));
  add({2});
  EXPECT_THAT(numbers(), ElementsAre(2));
}

}  // namespace
}  // namespace gangway::dedup

#include "page/zero_bytes.h"

#include <gmock/gmock.h>

#include <random>

namespace gangway::page {
namespace {

using Vector = std::vector<uint8_t>;

class ZeroBytes : public testing::TestWithParam<Instructions> {
 protected:
  void SetUp() override {
    if (GetParam() > best_instructions()) GTEST_SKIP() << "this processor lacks them";
  }
  static Vector dropped(const Vector& plain, Instructions with) {
    Vector packed(room_to_drop_zero_bytes(plain.size()));
    return {packed.begin(), packed.begin() + drop_zero_bytes(plain, packed, with)};
  }
  Vector lines_with_every_count_of_zeros() {
    Vector plain;
    for (size_t zeros = 0; zeros <= kLineBytes; ++zeros) {
      Vector line(zeros);
      while (line.size() < kLineBytes) line.push_back(1 + random_() % 255);
      std::ranges::shuffle(line, random_);
      plain.insert(random_() % 2 == 0 ? plain.begin() : plain.end(), line.begin(), line.end());
    }
    for (size_t changes = 0; changes <= kLineBytes; ++changes) {
      Vector line(plain.end() - kLineBytes, plain.end());
      for (size_t i = 0; i < changes; ++i) line[random_() % kLineBytes] = random_();
      plain.insert(plain.end(), line.begin(), line.end());
    }
    return plain;
  }

  std::mt19937 random_{1};
};

TEST_P(ZeroBytes, HasTheFormatThatIsOnDisks) {
  Vector plain(3 * kLineBytes);
  plain[kLineBytes + 1] = 7;
  plain[2 * kLineBytes - 1] = 9;
  std::fill_n(plain.begin() + 2 * kLineBytes, 56, 1);
  Vector expected{0, 10, 2, 0, 0, 0, 0, 0, 0, 0x80, 7, 9, 64};
  expected.insert(expected.end(), plain.end() - kLineBytes, plain.end());
  EXPECT_EQ(dropped(plain, GetParam()), expected);
}

TEST_P(ZeroBytes, LeavesOutWhatALineSharesWithThePreviousOne) {
  Vector plain(3 * kLineBytes, 5);
  plain.back() = 6;
  Vector expected(1 + kLineBytes, 5);
  expected[0] = 64;
  expected.insert(expected.end(), {128, 128 + 9, 0, 0, 0, 0, 0, 0, 0, 0x80, 6});
  EXPECT_EQ(dropped(plain, GetParam()), expected);
}

TEST_P(ZeroBytes, IsUndoneAndIsTheSameOnEveryProcessor) {
  for (int round = 0; round < 100; ++round) {
    const Vector plain = lines_with_every_count_of_zeros();
    const Vector packed = dropped(plain, GetParam());
    ASSERT_EQ(packed, dropped(plain, Instructions::kBasic));
    Vector restored(plain.size(), 0xff);
    ASSERT_TRUE(restore_zero_bytes(packed, restored, GetParam()));
    ASSERT_EQ(restored, plain);
  }
}

// Each input has an allocation of its own, so that a sanitizer sees a read past its end.
TEST_P(ZeroBytes, RefusesInputOfAnyOtherLength) {
  Vector plain = lines_with_every_count_of_zeros();
  Vector longer = dropped(plain, GetParam());
  const size_t right_size = longer.size();
  longer.resize(right_size + 100);
  for (size_t size = 0; size <= longer.size(); ++size) {
    const Vector input(longer.begin(), longer.begin() + size);
    ASSERT_EQ(restore_zero_bytes(input, plain, GetParam()), size == right_size);
  }
}

TEST_P(ZeroBytes, RefusesALineThatIsTooLong) {
  Vector plain(kLineBytes);
  EXPECT_FALSE(restore_zero_bytes(Vector(kLineBytes + 2, kLineBytes + 1), plain, GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, ZeroBytes,
                         testing::Values(Instructions::kBasic, Instructions::kAvx2,
                                         Instructions::kAvx512));

}  // namespace
}  // namespace gangway::page

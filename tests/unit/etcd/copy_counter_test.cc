#include "etcd/supervisor/copy_counter.h"

#include <gtest/gtest.h>

namespace gangway::etcd {
namespace {

constexpr uint64_t kRoom = 1000;

// The seconds, of ten with a full room each, in which the connection is closed.
std::vector<int> closed_in(uint64_t first_index, uint64_t growth) {
  CopyCounter counter;
  std::vector<int> seconds;
  for (int second = 1; second <= 10; ++second) {
    counter.note_index(first_index + growth * second);
    if (counter.is_too_many(kRoom, kRoom)) seconds.push_back(second);
  }
  return seconds;
}

TEST(CopyCounter, ClosesAConnectionWhoseBytesAddNothingToTheLog) {
  EXPECT_EQ(closed_in(7, 0), (std::vector{4, 8}));
}

TEST(CopyCounter, LeavesAMemberThatIsCatchingUp) { EXPECT_TRUE(closed_in(7, 1).empty()); }

TEST(CopyCounter, LeavesAMemberWhoseLogIsUnknown) { EXPECT_TRUE(closed_in(0, 0).empty()); }

}  // namespace
}  // namespace gangway::etcd

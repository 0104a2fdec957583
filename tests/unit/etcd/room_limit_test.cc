#include "etcd/room_limit.h"

#include <gtest/gtest.h>

namespace gangway::etcd {
namespace {

TEST(RoomLimit, IsTheLargestDatabaseWhoseRoomFits) {
  for (const uint64_t room : {catch_up_room(0), 9 * kMiB, 100 * kGiB}) {
    const uint64_t size = largest_database_within(room);
    EXPECT_LE(catch_up_room(size), room);
    EXPECT_GT(catch_up_room(size + 1), room);
  }
  EXPECT_EQ(largest_database_within(0), 0);
  EXPECT_EQ(largest_database_within(catch_up_room(0) - 1), 0);
}

}  // namespace
}  // namespace gangway::etcd

#include "vault/arena.h"

#include <gtest/gtest.h>

namespace gangway::vault {
namespace {

TEST(Arena, UsesASlabAgainOnlyOnceAllItsPiecesHaveGone) {
  const std::string first(Arena::kSlabBytes / 2 - 1, 'a');
  const std::string later(Arena::kSlabBytes / 2 - 1, 'b');
  Arena arena;
  Arena::Piece kept = arena.copy(as_bytes(first));
  for (int i = 0; i < 6; ++i) EXPECT_EQ(as_text(arena.copy(as_bytes(later)).bytes), later);
  EXPECT_EQ(as_text(kept.bytes), first);
  EXPECT_EQ(arena.idle_bytes(), Arena::kSlabBytes);
  kept = {};
  EXPECT_EQ(arena.idle_bytes(), 2 * Arena::kSlabBytes);
  arena.trim_to(0);
  EXPECT_EQ(arena.idle_bytes(), 0);
}

}  // namespace
}  // namespace gangway::vault

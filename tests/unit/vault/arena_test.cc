#include "vault/arena.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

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

TEST(Arena, FindsAnEarlierArenasPiecesInItsFileAndFreesAllElse) {
  const auto file = std::make_shared<const File>(::memfd_create("arena", MFD_CLOEXEC));
  const auto slabs_in_file = [&] {
    struct stat status{};
    ::fstat(file->descriptor(), &status);
    return status.st_blocks * 512 / Arena::kSlabBytes;
  };
  const auto slab_of = [](char letter) { return std::string(Arena::kSlabBytes, letter); };
  Arena earlier;
  earlier.use(file, {});
  std::vector<Arena::Piece> left;  // as a process that is killed leaves them
  for (const char letter : {'a', 'b', 'c'}) left.push_back(earlier.copy(as_bytes(slab_of(letter))));
  EXPECT_EQ(slabs_in_file(), 3);
  {
    Arena later;
    const auto found = later.use(file, std::array{Arena::Place{left[1].offset + 5, 3}});
    EXPECT_EQ(slabs_in_file(), 1);
    const Arena::Piece added = later.copy(as_bytes(slab_of('d')));
    EXPECT_EQ(as_text(found.at(0).bytes), "bbb");
    EXPECT_EQ(slabs_in_file(), 2);
  }
  EXPECT_EQ(slabs_in_file(), 0);
}

}  // namespace
}  // namespace gangway::vault

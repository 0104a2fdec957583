#include "disks/sent_note.h"

#include "support/scratch.h"

namespace gangway::disks {
namespace {

page::Digest digest_numbered(uint64_t number) { return page::sha256(bytes_of(number)); }

TEST(SentNote, FollowsItsTableThroughChangesAndErasures) {
  constexpr uint64_t kFar = 100'000;
  const Scratch scratch;
  SentNote note(scratch / "note", /*is_qcow2=*/true);
  ChunkTable sent;
  for (uint64_t chunk = 0; chunk < 20'000; ++chunk) sent.set(chunk, digest_numbered(chunk));
  note.update(sent, {{0, 20'000}}, 20'000 * kChunkBytes);
  sent.erase({5, 9'000});
  sent.set(kFar, digest_numbered(kFar));
  note.update(sent, {{5, 9'000}, {kFar, kFar + 1}}, kFar * kChunkBytes + 512);

  const SentNote::Content read = SentNote::read(scratch / "note");
  EXPECT_EQ(read.file_size, kFar * kChunkBytes + 512);
  EXPECT_TRUE(read.is_qcow2);
  sent.set(10'000, digest_numbered(1));
  SentNote::shorten(sent);
  EXPECT_EQ(read.table.differences_from(sent), (Ranges{{10'000, 10'001}}));
}

TEST(SentNote, IsNeverMadeAfterItHasMissedAChange) {
  const Scratch scratch;
  SentNote note(scratch / "missing/note", /*is_qcow2=*/false);
  note.update({}, {{0, 1}}, kChunkBytes);
  std::filesystem::create_directory(scratch / "missing");
  note.update({}, {}, kChunkBytes);
  EXPECT_FALSE(exists(scratch / "missing/note"));
}

}  // namespace
}  // namespace gangway::disks

// A note that is there, but cannot be read just now, must not count as no note.
#include <gtest/gtest.h>

#include "agent/domains/notes.h"
#include "move/arrival_note.h"

namespace gangway::agent {
namespace {

namespace fs = std::filesystem;

// A folder in a note's place fails every read, as a lack of descriptors or of memory does.
class UnreadableNotes : public testing::Test {
 protected:
  ~UnreadableNotes() override { fs::remove_all(folder_); }

  std::string pattern_ = fs::temp_directory_path() / "gangway-notes-XXXXXX";
  const Path folder_ = mkdtemp(pattern_.data());
};

TEST_F(UnreadableNotes, OfAnArrivalSayNothingOfWhetherTheDomainHasRun) {
  const auto read = [&] { return move::ArrivalNote(folder_ / "1", "web", InstanceId{1}).stage(); };
  EXPECT_FALSE(read());
  fs::create_directory(folder_ / "web.arrival");
  EXPECT_THROW(read(), Error);
}

TEST_F(UnreadableNotes, OfTheHookDoNotSayThatNobodyCouldResumeTheDomain) {
  const DomainNotes notes(folder_ / "notes", folder_ / "permits");
  EXPECT_FALSE(notes.was_resumable("uuid", 1));
  EXPECT_EQ(notes.arrival("uuid"), 0);
  fs::create_directory(folder_ / "permits/uuid.resumable");
  fs::create_directory(folder_ / "permits/uuid.arrival");
  EXPECT_THROW(notes.was_resumable("uuid", 1), Error);
  EXPECT_THROW(notes.arrival("uuid"), Error);
}

}  // namespace
}  // namespace gangway::agent

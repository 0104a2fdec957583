#include "guest/process/socket.h"

#include <sys/socket.h>

#include "guest/emulated/emulated.h"
#include "integration/guest/fixture.h"

namespace gangway::guest {
namespace {

using Sockets = GuestFixture;

TEST_F(Sockets, APeerThatNeitherReadsNorAnswersCostsOnlyTheDeadline) {
  const Path path = root_ / std::string(200, 'x') / "control";
  std::filesystem::create_directory(path.parent_path());
  const File listener = listen_at(path, SOCK_SEQPACKET);
  EXPECT_THROW(emulated::call(path.parent_path(), "hello", 20ms), Error);
  // The later ones find the listener's queue full.
  for (int calls = 0; calls < 100; ++calls) {
    EXPECT_THROW(emulated::call(path.parent_path(), "hello", 2ms), Error);
  }
}

}  // namespace
}  // namespace gangway::guest

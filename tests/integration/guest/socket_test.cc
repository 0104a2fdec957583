#include "guest/process/socket.h"

#include <sys/socket.h>

#include "integration/guest/fixture.h"

namespace gangway::guest {
namespace {

using Sockets = GuestFixture;

TEST_F(Sockets, APeerThatNeitherReadsNorAnswersCostsOnlyTheDeadline) {
  const Path path = root_ / std::string(200, 'x') / "control";
  std::filesystem::create_directory(path.parent_path());
  const File listener = Socket::listen(path, SOCK_STREAM);
  Socket socket = Socket::connect(path, SOCK_STREAM, now() + 20ms);
  std::string reply;
  EXPECT_THROW(socket.receive(reply), Error);
  EXPECT_THROW(socket.send(std::string(16 * kMiB, 'x')), Error);
}

}  // namespace
}  // namespace gangway::guest

#include "guest/process/socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/error.h"

namespace gangway::guest {
namespace {

constexpr int kBacklog = 64;

// Calls bind or connect. An address holds only 107 bytes, so it goes by way of the directory.
File open_socket(const Path& path, int type, decltype(::connect) attach) {
  const File directory = File::open(path.parent_path(), O_PATH | O_DIRECTORY);
  sockaddr_un address{AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}",
                   directory.descriptor(), path.filename().string());
  File socket(::socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), path);
  if (!socket ||
      attach(socket.descriptor(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    throw system_error("opening the socket " + path.string());
  }
  return socket;
}

}  // namespace

File listen_at(const Path& path, int type) {
  File socket = open_socket(path, type, ::bind);
  std::filesystem::permissions(
      path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  if (::listen(socket.descriptor(), kBacklog) != 0) {
    throw system_error("listening on " + path.string());
  }
  return socket;
}

File connect_to(const Path& path, int type) { return open_socket(path, type, ::connect); }

}  // namespace gangway::guest

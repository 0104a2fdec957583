#include "guest/process/socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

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

File Socket::listen(const Path& path, int type) {
  File socket = open_socket(path, type, ::bind);
  std::filesystem::permissions(
      path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  if (::listen(socket.descriptor(), kBacklog) != 0) {
    throw system_error("listening on " + path.string());
  }
  return socket;
}

Socket Socket::connect(const Path& path, int type, Time deadline) {
  return {open_socket(path, type, ::connect), deadline};
}

void Socket::wait_for(short events) const {
  pollfd event{file_.descriptor(), events};
  for (;;) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - now());
    // After the deadline, data that is ready is still accepted, since it may be this daemon that
    // was stopped.
    const int count = ::poll(&event, 1, static_cast<int>(std::max(0L, left.count())));
    if (count > 0) return;
    if (count == 0) throw Error(Error::kUnknown, "the guest's process did not answer in time");
    if (errno != EINTR) throw system_error("waiting for the guest's process");
  }
}

void Socket::send(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        ::send(file_.descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count >= 0) {
      bytes.remove_prefix(count);
    } else if (errno == EAGAIN || errno == EINTR) {
      wait_for(POLLOUT);
    } else {
      throw system_error("writing to the guest's process");
    }
  }
}

bool Socket::receive(std::string& into) {
  char block[64 * kKiB];
  for (;;) {
    wait_for(POLLIN);
    const ssize_t count = ::recv(file_.descriptor(), block, sizeof block, MSG_DONTWAIT);
    if (count >= 0) {
      into.append(block, count);
      return count > 0;
    }
    if (errno != EAGAIN && errno != EINTR) throw system_error("reading from the guest's process");
  }
}

std::string printable(std::string text) {
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, ' ');
  return text.erase(text.find_last_not_of(' ') + 1);
}

}  // namespace gangway::guest

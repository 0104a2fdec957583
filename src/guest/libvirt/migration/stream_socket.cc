#include "guest/libvirt/migration/stream_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/process/process.h"
#include "guest/process/socket.h"

namespace gangway::guest::libvirt {
namespace {

constexpr const char* kName = "stream";
constexpr Duration kSilenceTimeout = 30s;    // QEMU waits for the guest's disks when it stops it
constexpr size_t kBufferBytes = 128 * kKiB;  // QEMU's own is smaller

File listen_in(const Path& directory) {
  ::unlink((directory / kName).c_str());
  return listen_at(directory / kName, SOCK_STREAM);
}

File accept_from(const File& listener) {
  return File(::accept4(listener.descriptor(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
}

void wait_for(const File& socket) {
  if (wait_until_readable(socket, kSilenceTimeout)) return;
  throw Error(Error::kUnknown, "QEMU's migration stream was silent for {}",
              format_duration(kSilenceTimeout));
}

}  // namespace

StreamSocket::StreamSocket(const Path& directory)
    : directory_(File::open(directory, O_PATH | O_DIRECTORY)),
      listener_(listen_in(directory)),
      buffer_(kBufferBytes, 0) {}

std::string StreamSocket::path() const {
  return fmt::format("/proc/{}/fd/{}/{}", ::getpid(), directory_.descriptor(), kName);
}

void StreamSocket::accept() {
  wait_for(listener_);
  const std::lock_guard lock(mutex_);
  if (!connection_) connection_ = accept_from(listener_);
  if (!connection_) throw Error(Error::kFailed, "QEMU's migration stream did not begin");
}

std::string_view StreamSocket::read() {
  for (;;) {
    const ssize_t count = ::recv(connection_.descriptor(), buffer_.data(), buffer_.size(), 0);
    if (count >= 0) return {buffer_.data(), static_cast<size_t>(count)};
    if (errno != EAGAIN && errno != EINTR) throw system_error("reading QEMU's migration stream");
    wait_for(connection_);
  }
}

void StreamSocket::send(std::string_view bytes) const {
  if (::send(connection_.descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL) < 0) {
    throw system_error("answering QEMU's migration stream");
  }
}

// QEMU's end has the system's default capacity, as this one has.
size_t StreamSocket::max_bytes_ahead() const {
  int capacity = 0;
  socklen_t size = sizeof capacity;
  ::getsockopt(listener_.descriptor(), SOL_SOCKET, SO_SNDBUF, &capacity, &size);
  return capacity + 2 * kBufferBytes;
}

void StreamSocket::shut_down() {
  const std::lock_guard lock(mutex_);
  ::shutdown(listener_.descriptor(), SHUT_RDWR);
  if (!connection_) connection_ = accept_from(listener_);  // or it would keep QEMU waiting
  if (connection_) ::shutdown(connection_.descriptor(), SHUT_RDWR);
}

}  // namespace gangway::guest::libvirt

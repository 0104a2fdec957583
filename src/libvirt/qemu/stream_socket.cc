#include "libvirt/qemu/stream_socket.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/process/procfs.h"
#include "guest/process/socket.h"

namespace gangway::libvirt {
namespace {

constexpr const char* kName = "stream";
constexpr Duration kSilenceTimeout = 30s;  // QEMU waits for the guest's disks when it stops it
constexpr size_t kBufferBytes = 128 * kKiB;
constexpr size_t kQemusBufferBytes = 32 * kKiB;

File listen_in(const Path& directory) {
  ::unlink((directory / kName).c_str());
  return guest::listen_at(directory / kName, SOCK_STREAM);
}

File accept_from(const File& listener) {
  return File(::accept4(listener.descriptor(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
}

void wait_for(const File& socket) {
  if (guest::wait_until_readable(socket, kSilenceTimeout)) return;
  throw Error(Error::kUnknown, "QEMU's migration stream was silent for {}",
              format_duration(kSilenceTimeout));
}

std::string address_of(const File& socket, decltype(::getsockname) ask) {
  sockaddr_un address{};
  socklen_t size = sizeof address - 1;
  if (ask(socket.descriptor(), reinterpret_cast<sockaddr*>(&address), &size) != 0) return "";
  return address.sun_path;
}

bool is_unix_socket(const std::string& path) {
  std::array<char, 32> protocol{};
  ::getxattr(path.c_str(), "system.sockprotoname", protocol.data(), protocol.size() - 1);
  return std::string_view(protocol.data()).starts_with("UNIX");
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

std::string_view StreamSocket::read(size_t max_bytes) {
  const size_t wanted = std::min(max_bytes, buffer_.size());
  for (;;) {
    const ssize_t count = ::recv(connection_.descriptor(), buffer_.data(), wanted, 0);
    if (count > 0) bytes_read_ += count;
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

// Until it is narrowed, QEMU's end has the system's default capacity, as this one has.
size_t StreamSocket::max_bytes_ahead() const {
  if (buffer_.size() < kBufferBytes) return 3 * buffer_.size() + kQemusBufferBytes;
  int capacity = 0;
  socklen_t size = sizeof capacity;
  ::getsockopt(listener_.descriptor(), SOL_SOCKET, SO_SNDBUF, &capacity, &size);
  return capacity + 2 * kBufferBytes;
}

// A Unix socket's capacity is set at the end that writes.
bool StreamSocket::set_capacity(int descriptor_in_qemu, size_t bytes) const {
  const int half = static_cast<int>(bytes / 2);  // the kernel doubles it
  const File socket(
      static_cast<int>(::syscall(SYS_pidfd_getfd, qemu_->pidfd(), descriptor_in_qemu, 0)));
  return socket && address_of(socket, ::getpeername) == address_of(listener_, ::getsockname) &&
         ::setsockopt(socket.descriptor(), SOL_SOCKET, SO_SNDBUF, &half, sizeof half) == 0;
}

void StreamSocket::narrow(const guest::Process& qemu, size_t bytes) {
  qemu_ = qemu;
  guest::procfs::visit_descriptors(qemu.pid(),
                                   [&](const std::string& path, const struct statx& status) {
                                     if (!S_ISSOCK(status.stx_mode) || !is_unix_socket(path))
                                       return;
                                     const int number = std::stoi(Path(path).filename());
                                     if (set_capacity(number, bytes)) descriptor_in_qemu_ = number;
                                   });
  if (descriptor_in_qemu_ < 0)
    throw Error(Error::kFailed, "QEMU's end of its migration stream was not found");
  buffer_.resize(bytes);
}

void StreamSocket::widen() {
  if (qemu_ && set_capacity(descriptor_in_qemu_, kMiB)) buffer_.resize(kBufferBytes);
}

uint64_t StreamSocket::bytes_written() const {
  int waiting = 0;
  if (::ioctl(connection_.descriptor(), FIONREAD, &waiting) != 0) {
    throw system_error("asking about QEMU's migration stream");
  }
  return bytes_read_ + waiting;
}

void StreamSocket::shut_down() {
  const std::lock_guard lock(mutex_);
  ::shutdown(listener_.descriptor(), SHUT_RDWR);
  if (!connection_) connection_ = accept_from(listener_);  // or it would keep QEMU waiting
  if (connection_) ::shutdown(connection_.descriptor(), SHUT_RDWR);
}

}  // namespace gangway::libvirt

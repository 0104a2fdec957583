#include "etcd/supervisor/connections.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <map>

#include "base/error.h"
#include "base/file.h"

namespace gangway::etcd {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;
using Ends = std::pair<Endpoint, Endpoint>;  // the near one first

std::optional<Ends> ends_of(const File& socket) {
  Ends ends;
  socklen_t near_size = ends.first.capacity();
  socklen_t far_size = ends.second.capacity();
  if (getsockname(socket.descriptor(), ends.first.data(), &near_size) != 0 ||
      getpeername(socket.descriptor(), ends.second.data(), &far_size) != 0) {
    return std::nullopt;  // it is a file, or listens, or has ended
  }
  const int family = ends.first.data()->sa_family;
  return family == AF_INET || family == AF_INET6 ? std::optional(ends) : std::nullopt;
}

std::map<Ends, File> connections_of(pid_t child) {
  const File process(static_cast<int>(::syscall(SYS_pidfd_open, child, 0)));
  if (!process) throw system_error("opening etcd's process");
  std::map<Ends, File> connections;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", child))) {
    const int number = std::stoi(entry.path().filename());
    if (number <= STDERR_FILENO) continue;  // its log may be a socket
    File copy(static_cast<int>(::syscall(SYS_pidfd_getfd, process.descriptor(), number, 0)));
    if (!copy && errno == EBADF) continue;  // it has just been closed
    if (!copy) throw system_error("taking hold of etcd's connections");
    if (const auto ends = ends_of(copy)) connections[*ends] = std::move(copy);
  }
  return connections;
}

}  // namespace

std::set<ino_t> end_connections(pid_t child, const std::function<bool(ino_t)>& should_end) {
  const std::map<Ends, File> connections = connections_of(child);
  std::set<ino_t> spared;
  for (const auto& [ends, socket] : connections) {
    if (connections.contains({ends.second, ends.first})) continue;
    struct stat status{};
    if (fstat(socket.descriptor(), &status) != 0) throw system_error("examining a connection");
    if (should_end(status.st_ino)) {
      shutdown(socket.descriptor(), SHUT_RDWR);  // which fails only if it has ended already
    } else {
      spared.insert(status.st_ino);
    }
  }
  return spared;
}

}  // namespace gangway::etcd

#include "net/peers.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <fstream>

namespace gangway::net {
namespace {

constexpr Duration kRevocationCheck = 2s;

}  // namespace

void Peers::admit(const ConnectionPtr& connection) {
  const Identity& peer = connection->peer();
  if (peer.role != Identity::Role::kHost && peer.role != Identity::Role::kControl) {
    throw Error(Error::kDenied, "{} has no daemon's certificate", peer.name);
  }
  for (auto [other, end] = connections_.equal_range(peer.name); other != end;) {
    const ConnectionPtr held = other->second.lock();
    other = held && held->is_open() ? std::next(other) : connections_.erase(other);
  }
  if (connections_.count(peer.name) >= kMaxConnectionsEach) {
    throw Error(Error::kNoRoom, "{} has {} connections already", peer.name, kMaxConnectionsEach);
  }
  connections_.emplace(peer.name, connection);
  if (peer.role == Identity::Role::kHost && memory_limit_ != UINT64_MAX) {
    connection->on_load = [this](Connection& latest) { check_memory(latest); };
  }
}

std::vector<ConnectionPtr> Peers::open_connections() const {
  std::vector<ConnectionPtr> open;
  for (const auto& [name, weak] : connections_) {
    if (ConnectionPtr held = weak.lock(); held && held->is_open()) open.push_back(std::move(held));
  }
  return open;
}

void Peers::check_memory(Connection& latest) {
  if (private_memory_bytes() <= memory_limit_) return;
  if (now() >= next_trim_) {
    next_trim_ = now() + 100ms;
    malloc_trim(0);
    if (private_memory_bytes() <= memory_limit_) return;
  }

  // Disconnects the host whose messages fill a large part of the memory, or else the host that is
  // adding to it.
  const std::vector<ConnectionPtr> open = open_connections();
  std::map<std::string, size_t> held;
  std::string culprit = latest.peer().name;
  size_t max = memory_limit_ / 4;
  for (const ConnectionPtr& connection : open) {
    if (connection->peer().role != Identity::Role::kHost) continue;
    const size_t sum = held[connection->peer().name] += connection->held_bytes();
    if (sum > max) std::tie(max, culprit) = std::pair(sum, connection->peer().name);
  }
  spdlog::warn("disconnecting {}: this daemon is over its daemon_memory of {}", culprit,
               format_bytes(memory_limit_));
  for (const ConnectionPtr& connection : open) {
    if (connection->peer().name == culprit) connection->close("this daemon is short of memory");
  }
}

Task<> Peers::expel_revoked(Credentials& credentials) {
  for (;;) {
    co_await sleep(kRevocationCheck);
    credentials.follow_files();  // even with no connection, so that a bad file is reported at once
    for (const ConnectionPtr& connection : open_connections()) {
      if (credentials.is_revoked(connection->peer())) {
        connection->close("its certificate was revoked");
      }
    }
  }
}

uint64_t private_memory_bytes() {
  uint64_t size = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> size >> resident >> shared;
  return (resident - shared) * kPageSize;
}

}  // namespace gangway::net

#include "net/peers.h"

#include <spdlog/spdlog.h>

#include "base/memory_limit.h"
#include "net/trust.h"

namespace gangway::net {
namespace {

constexpr Duration kFloodLingers = 30s;    // its calls go on waiting after their connections closed
constexpr Duration kShortForCertain = 3s;  // a flood is noticed far sooner
constexpr Duration kRevocationCheck = 2s;

}  // namespace

void Peers::admit(const ConnectionPtr& connection) {
  const Identity& peer = connection->peer();
  if (peer.role != Identity::Role::kHost && peer.role != Identity::Role::kControl) {
    throw Error(Error::kDenied, "{} has no daemon's certificate", peer.name);
  }
  if (is_barred(peer.name)) {
    throw Error(Error::kNoRoom, "{} has flooded this daemon, which is over its daemon_memory",
                peer.name);
  }
  // A closed connection stays listed while its calls are being answered, since they hold memory.
  size_t open = 0;
  for (auto [other, end] = connections_.equal_range(peer.name); other != end;) {
    const ConnectionPtr held = other->second.lock();
    if (held && held->is_open()) ++open;
    other = held ? std::next(other) : connections_.erase(other);
  }
  if (open >= kMaxConnectionsEach) {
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

bool Peers::is_over_memory_limit() {
  if (private_memory_bytes() <= memory_limit_) return false;
  if (now() < next_trim_) return true;
  release_freed_memory();
  if (private_memory_bytes() <= memory_limit_) return false;
  next_trim_ = now() + 100ms;
  return true;
}

// Otherwise a flood that never ends would excuse the daemon for ever.
bool Peers::is_barred(const std::string& host) {
  const auto flooder = flooders_.find(host);
  if (flooder == flooders_.end()) return false;
  if (is_over_memory_limit()) return true;
  if (now() >= flooder->second) flooders_.erase(flooder);
  return false;
}

// A connection lasts for as long as any of its calls does.
bool Peers::may_hold_a_flood() const {
  return std::ranges::any_of(connections_, [&](const auto& entry) {
    const auto flooder = flooders_.find(entry.first);
    return flooder != flooders_.end() && now() < flooder->second && !entry.second.expired();
  });
}

bool Peers::is_short_of_memory() {
  const std::optional<Time> since = std::exchange(short_since_, std::nullopt);
  const bool was_short_before = since && flood_began_ > *since + kShortForCertain;
  if (may_hold_a_flood() && !was_short_before) return false;
  if (now() < flooded_until_) next_trim_ = now();  // its memory may have been freed just now
  if (!is_over_memory_limit()) return false;
  size_t held = 0;
  for (const auto& [name, weak] : connections_) {
    if (const ConnectionPtr connection = weak.lock()) held += connection->held_bytes();
  }
  if (private_memory_bytes() > memory_limit_ + held) short_since_ = since.value_or(now());
  return short_since_.has_value();
}

void Peers::check_memory(Connection& latest) {
  if (!is_over_memory_limit()) return;

  // Disconnects the host whose messages fill a large part of the memory, or else the host that is
  // adding to it. Messages that came over connections that are now closed count too.
  std::map<std::string, size_t> held;
  std::string culprit = latest.peer().name;
  size_t max = memory_limit_ / 4;
  for (const auto& [name, weak] : connections_) {
    const ConnectionPtr connection = weak.lock();
    if (!connection || connection->peer().role != Identity::Role::kHost) continue;
    const size_t sum = held[name] += connection->held_bytes();
    if (sum > max) std::tie(max, culprit) = std::pair(sum, name);
  }
  if (held[culprit] > memory_limit_ / 8) {
    if (now() >= flooded_until_) flood_began_ = now();
    flooders_[culprit] = flooded_until_ = now() + kFloodLingers;
  }
  std::vector<ConnectionPtr> open = open_connections();
  std::erase_if(open, [&](const ConnectionPtr& each) { return each->peer().name != culprit; });
  if (open.empty()) return;
  spdlog::warn("disconnecting {}: this daemon is over its daemon_memory of {}", culprit,
               format_bytes(memory_limit_));
  for (const ConnectionPtr& connection : open) connection->close("this daemon is short of memory");
}

void Peers::send_heartbeats() {
  for (const ConnectionPtr& connection : open_connections()) {
    try {
      connection->send_heartbeat();
    } catch (const Error& error) {
      connection->close(error.what());
    }
  }
}

Task<> Peers::expel_revoked(Credentials& credentials) {
  for (;;) {
    co_await sleep(kRevocationCheck);
    credentials.follow_files();  // even with no connection, so that a bad file is reported at once
    for (const ConnectionPtr& connection : open_connections()) {
      if (const auto refusal = refusal_of(credentials, connection->peer()))
        connection->close(refusal->what());
    }
  }
}

}  // namespace gangway::net

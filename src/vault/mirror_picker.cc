#include "vault/mirror_picker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace gangway::vault {
namespace {

constexpr Duration kBackoff = 3s;

}  // namespace

// The hosts that the leader has lost are most likely down. They are tried all at once, and briefly.
Task<net::ConnectionPtr> MirrorPicker::connect(IsTaken is_taken) {
  const std::vector<Host> hosts = candidates(is_taken);
  std::vector<net::ConnectionPtr> connections(hosts.size());
  TaskGroup dialling;
  for (size_t i = 0; i < hosts.size(); ++i) {
    dialling.start([&, i]() -> Task<> {
      const Host& host = hosts[i];
      const bool is_live = member_.find_host(host.name()) != nullptr;
      const Duration timeout = member_.network().failure_timeout() / (is_live ? 1 : 4);
      try {
        connections[i] = co_await member_.network().dial(host.name(), host.address(), timeout);
      } catch (const Error& error) {
        if (is_live) spdlog::warn("mirroring the vault on {}: {}", host.name(), error.what());
        back_off(host.name());
      }
    });
  }
  co_await dialling.join();

  net::ConnectionPtr first;
  for (const net::ConnectionPtr& connection : connections) {
    if (!connection) continue;
    if (!first && !is_taken(connection->peer().name)) {
      first = connection;
    } else {
      connection->close("another host is the mirror");
    }
  }
  co_return first;
}

// In order, as far as the first that the leader says is live.
std::vector<MirrorPicker::Host> MirrorPicker::candidates(const IsTaken& is_taken) const {
  std::vector<Host> found;
  const auto access = member_.permissions().last(gang_);
  if (!access) return found;
  const auto& hosts = access->hosts();
  const auto after = std::ranges::upper_bound(hosts, member_.name(), {}, &Host::name);
  for (int i = 0; i < hosts.size(); ++i) {
    const Host& host = hosts[(after - hosts.begin() + i) % hosts.size()];
    const auto backoff = backoff_until_.find(host.name());
    if (host.name() == member_.name() || host.cordoned() || is_taken(host.name()) ||
        (backoff != backoff_until_.end() && backoff->second > now())) {
      continue;
    }
    found.push_back(host);
    if (member_.find_host(host.name()) != nullptr) break;
  }
  return found;
}

void MirrorPicker::back_off(const std::string& host) { backoff_until_[host] = now() + kBackoff; }

bool MirrorPicker::is_cordoned(const std::string& host) const {
  const auto access = member_.permissions().last(gang_);
  return access && std::ranges::any_of(access->hosts(), [&](const Host& each) {
           return each.cordoned() && each.name() == host;
         });
}

}  // namespace gangway::vault

#include "replication/mirror_picker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace gangway::replication {
namespace {

constexpr Duration kBackoff = 3s;

}  // namespace

// The hosts that the leader has lost are most likely down. They are tried all at once, and briefly.
Task<net::ConnectionPtr> MirrorPicker::connect(IsTaken is_taken) {
  std::vector<Host> hosts = in_order(is_taken);
  const auto first_live = std::ranges::find_if(
      hosts, [&](const Host& host) { return member_.find_host(host.name()) != nullptr; });
  if (first_live != hosts.end()) hosts.erase(first_live + 1, hosts.end());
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

std::vector<MirrorPicker::Host> MirrorPicker::in_order(const IsTaken& is_taken) const {
  const auto access = member_.permissions().last(gang_);
  if (!access) return {};
  std::vector<Host> hosts(access->hosts().begin(), access->hosts().end());
  std::ranges::rotate(hosts, std::ranges::upper_bound(hosts, member_.name(), {}, &Host::name));
  std::erase_if(hosts, [&](const Host& host) {
    const auto backoff = backoff_until_.find(host.name());
    return host.name() == member_.name() || host.cordoned() || is_taken(host.name()) ||
           (backoff != backoff_until_.end() && backoff->second > now());
  });
  std::vector<Host> sound;
  std::vector<Host> slow;
  for (const Host& host : hosts) (is_slow(host.name()) ? slow : sound).push_back(host);
  sound.insert(sound.end(), slow.begin(), slow.end());
  return sound;
}

bool MirrorPicker::is_slow(const std::string& host) const {
  return said_slow_.contains(host) && member_.is_slow(host);
}

Task<> MirrorPicker::await_reason_to_leave(net::ConnectionPtr mirror, IsTaken is_taken) {
  const std::string& name = mirror->peer().name;
  const auto could_do_better = [&] {
    return is_slow(name) && std::ranges::any_of(in_order(is_taken), [&](const Host& other) {
             return member_.find_host(other.name()) != nullptr && !member_.is_slow(other.name());
           });
  };
  for (const proto::AwaitSlowness request;;) {
    const auto health = co_await mirror->call<proto::HostHealth>(request, 24h);
    said_slow_.erase(name);
    if (health.slow() == proto::NOT_SLOW) continue;
    said_slow_.insert(name);
    if (co_await member_.changed().until(could_do_better, now() + kBackoff)) co_return;
  }
}

void MirrorPicker::back_off(const std::string& host) { backoff_until_[host] = now() + kBackoff; }

bool MirrorPicker::is_cordoned(const std::string& host) const {
  const auto access = member_.permissions().last(gang_);
  return access && std::ranges::any_of(access->hosts(), [&](const Host& each) {
           return each.cordoned() && each.name() == host;
         });
}

}  // namespace gangway::replication

#include "control/nova/capacity.h"

#include "control/nova/rules.h"

namespace gangway::control {
namespace {

constexpr Duration kFresh = 2s;
constexpr Duration kInstancesLast = 30s;  // listing them costs Nova most
constexpr size_t kSourcesAtOnce = 8;

}  // namespace

Task<> NovaCapacity::refresh(std::vector<std::string> guests) {
  const Semaphore::Permit permit = co_await refreshing_.acquire();
  if (now() < next_try_) co_return;
  std::optional<Error> failure;
  if (std::max(now() - kFresh, outdated_at_) >= fetched)
    failure = co_await try_await(fetch_fleet());
  if (!failure) failure = co_await try_await(fetch_sources(std::move(guests)));
  error = failure ? excerpt(failure->what()) : "";
  if (failure) next_try_ = now() + kFresh;
}

void NovaCapacity::forget_error(const std::string& host, const std::string& uuid) {
  if (value_at(value_at(sources, host).servers, uuid).status == "ERROR")
    sources[host].fetched = Time::min();
}

const nova::ComputeService& NovaCapacity::service_of(const std::string& host) const {
  return value_at(services, cluster_.inventory.listing(host).nova.host());
}

const nova::Provider& NovaCapacity::provider_of(const std::string& host) const {
  return value_at(with_memory, value_at(providers, cluster_.inventory.listing(host).nova.node()));
}

bool NovaCapacity::is_alike(const std::string& host, const std::string& other) const {
  const auto kind_of = [&](const std::string& each) {
    return std::tie(value_at(aggregates, cluster_.inventory.listing(each).nova.host()),
                    provider_of(each).traits);
  };
  return kind_of(host) == kind_of(other);
}

Task<> NovaCapacity::fetch_fleet() {
  const Time began = now();
  TaskGroup calls;
  calls.start([&]() -> Task<> { services = co_await cloud_.services(); });
  calls.start([&]() -> Task<> { providers = co_await cloud_.providers(); });
  calls.start([&]() -> Task<> { with_memory = co_await cloud_.providers_with_memory(); });
  calls.start([&]() -> Task<> { aggregates = co_await cloud_.aggregates(); });
  calls.start([&]() -> Task<> {
    groups = co_await cloud_.server_groups();
    group_of.clear();
    for (size_t i = 0; i < groups.size(); ++i) {
      for (const std::string& member : groups[i].members) group_of[member] = i;
    }
  });
  co_await calls.join();
  fetched = began;
}

// No guest is refused for what was true of it a while ago.
Task<> NovaCapacity::fetch_sources(std::vector<std::string> guests) {
  Names outdated;
  for (const std::string& name : guests) {
    const proto::GuestRecord* guest = cluster_.records.guest(name);
    if (guest == nullptr) continue;
    const Source& known = value_at(sources, guest->owner());
    const std::string& uuid = guest->definition().libvirt().uuid();
    const nova::Server& server = value_at(known.servers, uuid);
    const bool is_fine = why_nova_keeps(server, server.host).empty() && server.task.empty() &&
                         known.allocations.contains(uuid);
    if (now() - (is_fine ? kInstancesLast : kFresh) > known.fetched)
      outdated.insert(guest->owner());
  }
  const std::vector hosts(outdated.begin(), outdated.end());
  co_await for_each_index(hosts.size(), kSourcesAtOnce, [&](size_t i) -> Task<> {
    const proto::Inventory::Nova names = cluster_.inventory.listing(hosts[i]).nova;
    if (names.host().empty()) co_return;
    Source source{now(), co_await cloud_.servers_on(names.host())};
    if (const std::string provider = value_at(providers, names.node()); !provider.empty())
      source.allocations = co_await cloud_.allocations(provider);
    sources[hosts[i]] = std::move(source);
  });
}

}  // namespace gangway::control

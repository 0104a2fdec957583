#include "control/nova/hooks.h"
#include "control/nova/nova.h"

namespace gangway::control {
namespace {

constexpr Duration kLongestWait = 15s;  // an OpenStack that hangs must not hold up `gangway status`
constexpr size_t kHostsAtOnce = 8;

Task<std::map<std::string, std::string>> departures_from(nova::Cloud& cloud, std::string host) {
  if (auto found = co_await cloud.migrations_from(host); !found.empty()) co_return found;
  co_await cloud.require_cell_of(host);
  co_return co_await cloud.migrations_from(host);
}

// An allocation alone says nothing: a stopped instance has one too, and Nova leaks some.
Task<std::string> find_task(nova::Cloud& cloud, std::string host, std::string provider) {
  const auto allocations = co_await cloud.allocations(provider);
  if (allocations.empty()) co_return "";
  const auto residents = co_await cloud.servers_on(host);
  std::optional<std::map<std::string, std::string>> departures;
  for (const auto& [consumer, resources] : allocations) {
    std::string uuid = consumer;
    std::optional<nova::Server> server;
    if (residents.contains(uuid)) server = residents.at(uuid);
    if (!server) server = co_await cloud.server(uuid);
    if (!server) {  // a migration holds the source's share, to which a resize may be reverted
      if (!departures) departures = co_await departures_from(cloud, host);
      uuid = value_at(*departures, consumer);
      if (!uuid.empty()) server = co_await cloud.server(uuid);
    }
    if (server && (!server->task.empty() || server->status == "BUILD"))
      co_return fmt::format("{} ({})", uuid, server->task.empty() ? "building" : server->task);
    if (server && server->status == "VERIFY_RESIZE")
      co_return uuid + " (its resize is not confirmed)";
  }
  co_return "";
}

}  // namespace

Task<> Nova::find_tasks(std::vector<std::string> hosts, NovaTasks& tasks) {
  // Until Nova knows of the cordons, it may make more allocations.
  const auto lags = std::bind_front(&NovaCordons::lags_at, &cordons);
  const auto is_told = [&] {
    return std::ranges::none_of(hosts, lags) || !cordons.error().empty();
  };
  co_await cluster_.term.until(is_told, kLongestWait);
  const auto providers = co_await cloud_.providers();
  co_await for_each_index(hosts.size(), kHostsAtOnce, [&](size_t i) -> Task<> {
    if (cluster_.term.over()) throw not_leader();
    const proto::Inventory::Nova names = cluster_.inventory.listing(hosts[i]).nova;
    std::string task;
    if (providers.contains(names.node()))
      task = co_await find_task(cloud_, names.host(), providers.at(names.node()));
    tasks[hosts[i]] =
        task.empty() ? "" : fmt::format("Nova to finish with {}, which needs {}", task, hosts[i]);
  });
}

Task<NovaTasks> find_nova_tasks(ClusterView& cluster, Names hosts) {
  if (!cluster.nova) co_return NovaTasks();
  co_await cluster.inventory.await_loaded();
  NovaTasks unlisted;
  for (const std::string& host : hosts) {
    if (!cluster.inventory.knows(host) && !cluster.fencing.is_known_off(host))
      unlisted[host] = host + " to say whether it is one of Nova's hosts";
  }
  std::erase_if(hosts, [&](const std::string& host) {
    return cluster.inventory.listing(host).nova.host().empty() ||
           cluster.fencing.is_known_off(host);
  });
  if (hosts.empty()) co_return unlisted;
  struct Answer {
    NovaTasks tasks;
    std::optional<Error> error;
    bool has_ended = false;
  };
  const auto answer = std::make_shared<Answer>();
  const std::vector asked(hosts.begin(), hosts.end());
  cluster.term.start("asking for Nova's tasks", [&cluster, asked, answer]() -> Task<> {
    answer->error = co_await try_await(cluster.nova->find_tasks(asked, answer->tasks));
    answer->has_ended = true;
    cluster.term.wake();
  });
  co_await cluster.term.until([&] { return answer->has_ended; }, kLongestWait);
  NovaTasks tasks = answer->tasks;
  const std::string cause = answer->error ? excerpt(answer->error->what()) : "it has not answered";
  for (const std::string& host : hosts)
    tasks.try_emplace(host, fmt::format("OpenStack to say what needs {} ({})", host, cause));
  tasks.merge(unlisted);
  co_return tasks;
}

}  // namespace gangway::control

#include "nova/cloud.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/names.h"

namespace gangway::nova {
namespace {

using enum Session::Service;

std::string escaped(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

// Empty for null. Tenants choose some of these texts.
std::string text_at(const Json& object, const char* key) {
  const Json value = object.value(key, Json());
  return value.is_string() ? printable(value.get<std::string>(), Newlines::kReplace) : "";
}

Server read_server(const Json& server) {
  if (!server.contains("OS-EXT-SRV-ATTR:host") && text_at(server, "status") == "UNKNOWN")
    throw Error(Error::kUnknown, "Nova cannot reach the cell of {}", text_at(server, "id"));
  if (!server.contains("OS-EXT-SRV-ATTR:host"))
    throw Error(Error::kDenied, "Nova hides its instances' hosts; Gangway needs the role admin");
  Server read{text_at(server, "OS-EXT-SRV-ATTR:host"), text_at(server, "status"),
              text_at(server, "OS-EXT-STS:task_state")};
  constexpr std::string_view kPrefix = "trait:";
  const Json specs = server.value(Json::json_pointer("/flavor/extra_specs"), Json::object());
  for (const auto& [key, value] : specs.items()) {
    if (key.starts_with(kPrefix) && (value == "required" || value == "forbidden"))
      read.traits[key.substr(kPrefix.size())] = value == "required";
  }
  return read;
}

int64_t read_max_on_host(const Json& rules) {
  const Json most = rules.value("max_server_per_host", Json(1));  // or its digits
  const double number =
      most.is_string() ? std::atof(most.get<std::string>().c_str()) : most.get<double>();
  return static_cast<int64_t>(std::clamp<double>(number, 1, INT32_MAX));
}

}  // namespace

Task<std::optional<Server>> Cloud::server(std::string uuid) try {
  const Json reply = co_await session_.call(kNova, "GET", "/servers/" + escaped(uuid));
  co_return read_server(reply.at("server"));
} catch (const Error& error) {
  if (error.kind() != Error::kNotFound) throw;
  co_return std::nullopt;
}

Task<std::map<std::string, Server>> Cloud::servers_on(std::string host) {
  std::map<std::string, Server> servers;
  for (std::string marker;;) {
    const Json page = co_await session_.call(
        kNova, "GET", "/servers/detail?all_tenants=1&host=" + escaped(host) + marker);
    const size_t before = servers.size();
    for (const Json& server : page.at("servers")) {
      servers[text_at(server, "id")] = read_server(server);
      marker = "&marker=" + escaped(text_at(server, "id"));
    }
    if (!page.contains("servers_links") || servers.size() == before) co_return servers;
  }
}

Task<std::vector<ServerGroup>> Cloud::server_groups() {
  std::vector<ServerGroup> groups;
  for (;;) {
    const Json page = co_await session_.call(
        kNova, "GET", fmt::format("/os-server-groups?all_projects=1&offset={}", groups.size()));
    if (page.at("server_groups").empty()) co_return groups;
    for (const Json& group : page["server_groups"]) {
      groups.push_back({text_at(group, "name"), text_at(group, "policy"),
                        read_max_on_host(group.at("rules")), group.at("members")});
    }
  }
}

Task<> Cloud::migrate(std::string uuid, std::string host) {
  const Json body{{"os-migrateLive", {{"host", host}, {"block_migration", "auto"}}}};
  co_await session_.call(kNova, "POST", "/servers/" + escaped(uuid) + "/action", body);
}

Task<std::vector<Migration>> Cloud::live_migrations(std::string uuid) {
  const Json reply = co_await session_.call(
      kNova, "GET", "/os-migrations?migration_type=live-migration&instance_uuid=" + escaped(uuid));
  std::vector<Migration> migrations;
  for (const Json& each : reply.at("migrations")) {
    migrations.push_back({each.at("id"), text_at(each, "uuid"), text_at(each, "source_compute"),
                          text_at(each, "status"), !text_at(each, "dest_compute").empty()});
  }
  std::ranges::sort(migrations, std::greater(), &Migration::id);
  co_return migrations;
}

Task<std::map<std::string, std::string>> Cloud::migrations_from(std::string host) {
  std::map<std::string, std::string> instances;
  for (std::string marker;;) {
    const Json page = co_await session_.call(
        kNova, "GET", "/os-migrations?" + marker + "source_compute=" + escaped(host));
    const size_t before = instances.size();
    for (const Json& each : page.at("migrations")) {
      instances[text_at(each, "uuid")] = text_at(each, "instance_uuid");
      marker = "marker=" + escaped(text_at(each, "uuid")) + "&";
    }
    if (!page.contains("migrations_links") || instances.size() == before) co_return instances;
  }
}

Task<> Cloud::require_cell_of(std::string host) {
  const auto all = co_await services();
  if (all.contains(host) && all.at(host).id.empty())
    throw Error(Error::kUnknown, "Nova cannot reach the cell of {}", host);
}

// Nova lists an instance's actions with the latest first. An event's traceback has no message.
Task<std::string> Cloud::why_migration_failed(std::string uuid) {
  const std::string path = "/servers/" + escaped(uuid) + "/os-instance-actions";
  const Json actions = co_await session_.call(kNova, "GET", path);
  for (const Json& action : actions.at("instanceActions")) {
    if (action.at("action") != "live-migration") continue;
    const Json reply =
        co_await session_.call(kNova, "GET", path + "/" + escaped(text_at(action, "request_id")));
    for (const Json& event : reply.at("instanceAction").at("events")) {
      if (text_at(event, "result") != "Error") continue;
      std::string details = plain_ascii(text_at(event, "details"));
      details.erase(details.find_last_not_of(". ") + 1);
      co_return fmt::format("{:.200}, in {}", details, text_at(event, "event"));
    }
    break;
  }
  co_return "";
}

Task<std::map<std::string, ComputeService>> Cloud::services() {
  const Json reply = co_await session_.call(kNova, "GET", "/os-services?binary=nova-compute");
  std::map<std::string, ComputeService> services;
  for (const Json& each : reply.at("services")) {
    services[text_at(each, "host")] = {text_at(each, "id"), text_at(each, "state") == "up",
                                       text_at(each, "status") == "disabled",
                                       text_at(each, "disabled_reason"), text_at(each, "zone")};
  }
  co_return services;
}

Task<std::map<std::string, std::set<std::string>>> Cloud::aggregates() {
  const Json reply = co_await session_.call(kNova, "GET", "/os-aggregates");
  std::map<std::string, std::set<std::string>> aggregates;
  for (const Json& each : reply.at("aggregates")) {
    for (const Json& host : each.at("hosts")) aggregates[host].insert(text_at(each, "uuid"));
  }
  co_return aggregates;
}

Task<> Cloud::disable(std::string service, std::string reason) {
  const Json body{{"status", "disabled"}, {"disabled_reason", reason}};
  co_await session_.call(kNova, "PUT", "/os-services/" + escaped(service), body);
}

Task<> Cloud::enable(std::string service) {
  const Json body{{"status", "enabled"}};
  co_await session_.call(kNova, "PUT", "/os-services/" + escaped(service), body);
}

Task<std::map<std::string, std::string>> Cloud::providers() {
  const Json reply = co_await session_.call(kPlacement, "GET", "/resource_providers");
  std::map<std::string, std::string> uuids;
  for (const Json& each : reply.at("resource_providers"))
    uuids[text_at(each, "name")] = text_at(each, "uuid");
  co_return uuids;
}

// No other call has the capacity and the usage of all providers.
Task<std::map<std::string, Provider>> Cloud::providers_with_memory() {
  const Json reply =
      co_await session_.call(kPlacement, "GET", "/allocation_candidates?resources=MEMORY_MB:1");
  std::map<std::string, Provider> found;
  for (const auto& [provider, summary] : reply.at("provider_summaries").items()) {
    found[provider].traits = summary.value("traits", std::set<std::string>());
    for (const auto& [kind, amounts] : summary.at("resources").items())
      found[provider].free[kind] =
          amounts.at("capacity").get<int64_t>() - amounts.at("used").get<int64_t>();
  }
  co_return found;
}

Task<std::map<std::string, Resources>> Cloud::allocations(std::string provider) {
  const Json reply = co_await session_.call(
      kPlacement, "GET", "/resource_providers/" + escaped(provider) + "/allocations");
  std::map<std::string, Resources> taken;
  for (const auto& [consumer, each] : reply.at("allocations").items())
    taken[consumer] = each.at("resources").get<Resources>();
  co_return taken;
}

Task<bool> Cloud::has_allocations(std::string consumer) {
  const Json reply = co_await session_.call(kPlacement, "GET", "/allocations/" + escaped(consumer));
  co_return !reply.at("allocations").empty();
}

}  // namespace gangway::nova

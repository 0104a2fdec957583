#pragma once

#include <absl/strings/str_split.h>

#include "net/identity.h"
#include "nova/cloud.h"
#include "support/scratch.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace gangway {

// As much of Keystone, Nova and Placement as Gangway calls, on one port of loopback. A host's name
// is also its node's, its service's id and its provider's UUID. It lives as long as the loop runs.
class MockOpenStack {
 public:
  explicit MockOpenStack(const std::optional<net::TlsFiles>& tls = {}) {
    if (tls) {
      tls_.emplace(asio::ssl::context::tls_server).use_certificate_chain_file(tls->certificate);
      tls_->use_private_key_file(tls->key, asio::ssl::context::pem);
    }
    catalog_url = url =
        fmt::format("http{}://127.0.0.1:{}", tls ? "s" : "", acceptor_.local_endpoint().port());
    spawn("mocking OpenStack", [this]() -> Task<> {
      for (;;) spawn("answering", serve(co_await acceptor_.async_accept(asio::use_awaitable)));
    });
  }

  nova::CloudSettings settings(const Scratch& scratch) const {
    return {.auth_url = url + "/identity/",
            .user = "gangway",
            .project = "service",
            .password_file = scratch.write("password", password + "\r\n")};
  }

  struct Instance {
    nova::Server server;
    int64_t vcpus = 1;
    std::vector<nova::Migration> migrations;
    std::string destination;  // of the last
    std::map<std::string, std::string> extra_specs;
  };

  std::string url, catalog_url;
  std::string password = "p\"ss word";
  std::string token = "first";
  int logins = 0;
  std::string request_id;                     // of the last call
  std::map<std::string, Instance> instances;  // by UUID
  std::map<std::string, nova::ComputeService> services;
  std::map<std::string, int64_t> vcpus;                        // of each host
  std::map<std::string, std::vector<std::string>> traits;      // likewise
  std::map<std::string, std::string> other_allocations;        // each one's host, by consumer
  std::map<std::string, std::vector<std::string>> aggregates;  // their hosts
  std::vector<nova::ServerGroup> groups;
  bool is_cell_down = false;  // then Nova answers 200, with what its API's own database has
  size_t migrations_on_a_page = 1000;
  int migrate_status = 202;  // it migrates whatever this is
  std::function<Task<>(std::string uuid)> on_migrate;

  std::function<std::string(std::string)> rewrite;  // each reply's text

 private:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;
  using Reply = std::pair<int, Json>;

  Task<> serve(asio::ip::tcp::socket socket) {
    if (!tls_) co_return co_await serve_on(socket);
    asio::ssl::stream<asio::ip::tcp::socket> stream(std::move(socket), *tls_);
    co_await stream.async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
    co_await serve_on(stream);
  }

  Task<> serve_on(auto& stream) {
    namespace http = boost::beast::http;
    boost::beast::flat_buffer buffer;
    Request request;
    co_await http::async_read(stream, buffer, request, asio::use_awaitable);
    const auto [status, body] = answer(request);
    http::response<http::string_body> response(http::int_to_status(status), 11,
                                               body.is_null() ? "" : body.dump());
    if (rewrite) response.body() = rewrite(response.body());
    if (status == 201) response.set("X-Subject-Token", token);
    response.prepare_payload();
    co_await http::async_write(stream, response, asio::use_awaitable);
  }

  static Reply refusal(int status, const char* message) {
    return {status, {{"error", {{"message", message}}}}};
  }

  Reply answer(const Request& request) {
    const std::vector<std::string> words =
        absl::StrSplit(std::string(request.target()), absl::ByAnyChar("/?&="), absl::SkipEmpty());
    Json body = Json::parse(request.body(), nullptr, false);
    if (request.target() == "/identity/v3/auth/tokens") return log_in(body["auth"]["identity"]);
    if (request["X-Auth-Token"] != token) return refusal(401, "The token has expired.");
    request_id = std::string(request["X-OpenStack-Request-ID"]);
    if (words[0] == "placement") return {200, answer_as_placement(words)};
    if (words[0] != "compute") return {404, nullptr};
    if (is_cell_down && words[1] != "os-aggregates" && words[1] != "os-server-groups")
      return answer_without_the_cell(words);
    if (words[1] == "servers" && words[2] != "detail") return answer_about_server(words, body);
    Json list = Json::array();
    if (words[1] == "servers") {
      for (const auto& [uuid, each] : instances) {
        if (each.server.host == words.back()) list.push_back(describe(uuid));
      }
      return {200, {{"servers", list}}};
    }
    if (words[1] == "os-migrations") {
      for (const auto& [uuid, instance] : instances) {
        for (const auto& each : instance.migrations) {
          if (uuid != words.back() && each.source != words.back()) continue;
          list.push_back({{"id", each.id},
                          {"uuid", each.uuid},
                          {"instance_uuid", uuid},
                          {"source_compute", each.source},
                          {"dest_compute", each.is_scheduled ? Json("a host") : Json()},
                          {"status", each.status}});
        }
      }
      return {200, page_of_migrations(list, words[2] == "marker" ? words[3] : "")};
    }
    if (words[1] == "os-aggregates") {
      for (const auto& [name, hosts] : aggregates)
        list.push_back({{"uuid", name}, {"hosts", hosts}});
      return {200, {{"aggregates", list}}};
    }
    if (words[1] == "os-server-groups") {  // one to a page
      if (const size_t i = std::stoul(words.back()); i < groups.size()) {
        list.push_back(
            {{"name", groups[i].name},
             {"policy", groups[i].policy},
             {"members", groups[i].members},
             {"rules", {{"max_server_per_host", std::to_string(groups[i].max_on_host)}}}});
      }
      return {200, {{"server_groups", list}}};
    }
    if (body.is_object()) {
      services.at(words[2]).is_disabled = body["status"] == "disabled";
      services.at(words[2]).reason = body.value("disabled_reason", "");
    }
    for (const auto& [host, each] : services) {
      list.push_back({{"id", host},
                      {"host", host},
                      {"zone", each.zone},
                      {"state", each.is_up ? "up" : "down"},
                      {"status", each.is_disabled ? "disabled" : "enabled"},
                      {"disabled_reason", each.reason}});
    }
    return {200, {{"services", list}}};
  }

  Reply answer_without_the_cell(const std::vector<std::string>& words) const {
    Json list = Json::array();
    if (words[1] == "os-migrations") return {200, {{"migrations", list}}};
    if (words[1] == "servers" && words[2] == "detail") return {200, {{"servers", list}}};
    if (words[1] == "servers") {
      if (!instances.contains(words[2])) return refusal(404, "Instance could not be found.");
      return {200, {{"server", {{"id", words[2]}, {"status", "UNKNOWN"}}}}};
    }
    for (const auto& [host, each] : services)
      list.push_back({{"host", host}, {"status", "UNKNOWN"}});
    return {200, {{"services", list}}};
  }

  Json page_of_migrations(const Json& all, std::string marker) const {
    Json page{{"migrations", Json::array()}};
    for (const Json& each : all) {
      if (marker.empty() && page["migrations"].size() < migrations_on_a_page)
        page["migrations"].push_back(each);
      if (each["uuid"] == marker) marker.clear();
    }
    if (page["migrations"].size() == migrations_on_a_page) page["migrations_links"] = Json::array();
    return page;
  }

  Reply log_in(Json identity) {
    ++logins;
    if (identity["password"]["user"]["password"] != password &&
        identity["application_credential"]["secret"] != password)
      return refusal(401, "The request you have made requires authentication.");
    Json catalog;
    for (const std::string type : {"compute", "placement"}) {
      const Json endpoint{
          {"interface", "public"}, {"region_id", "one"}, {"url", catalog_url + "/" + type}};
      catalog.push_back({{"type", type}, {"endpoints", Json::array({endpoint})}});
    }
    return {201, {{"token", {{"catalog", catalog}}}}};
  }

  Json describe(const std::string& uuid) const {
    const nova::Server& server = instances.at(uuid).server;
    return {{"id", uuid},
            {"status", server.status},
            {"flavor", {{"extra_specs", instances.at(uuid).extra_specs}}},
            {"OS-EXT-SRV-ATTR:host", server.host},
            {"OS-EXT-STS:task_state", server.task.empty() ? Json() : Json(server.task)}};
  }

  Reply answer_about_server(const std::vector<std::string>& words, Json body) {
    const std::string& uuid = words[2];
    if (!instances.contains(uuid) || instances[uuid].server.status == "DELETED")
      return refusal(404, "Instance could not be found.");
    if (words.size() == 3) return {200, {{"server", describe(uuid)}}};
    if (words[3] == "os-instance-actions") {
      return {200, Json::parse(R"({
          "instanceActions": [{"action": "live-migration", "request_id": "req-1"}],
          "instanceAction": {"events": [
              {"event": "conductor", "result": "Error", "details": "No valid host was found"}]}})")};
    }
    Instance& instance = instances[uuid];
    if (!instance.server.task.empty()) return refusal(409, "It is in a task.");
    instance.server.task = "migrating";
    instance.destination = body["os-migrateLive"]["host"];
    ++last_migration_;
    instance.migrations.push_back(
        {last_migration_, fmt::format("m{}", last_migration_), instance.server.host, "accepted"});
    if (on_migrate) spawn("migrating", on_migrate(uuid));
    return {migrate_status, nullptr};
  }

  Json answer_as_placement(const std::vector<std::string>& words) const {
    Json reply{{"allocations", Json::object()}};
    for (const auto& [host, names] : traits) reply["provider_summaries"][host]["traits"] = names;
    for (const auto& [consumer, host] : other_allocations) {
      if (words.size() > 2 && words[2] == host)
        reply["allocations"][consumer]["resources"]["VCPU"] = 1;
      if (words[1] == "allocations" && words[2] == consumer)
        reply["allocations"][host]["resources"]["VCPU"] = 1;
    }
    for (const auto& [host, capacity] : vcpus) {
      int64_t used = 0;
      for (const auto& [uuid, each] : instances) {
        if (each.server.host != host && (each.destination != host || each.server.task.empty()))
          continue;
        used += each.vcpus;
        if (words.size() > 2 && words[2] == host)
          reply["allocations"][uuid]["resources"]["VCPU"] = each.vcpus;
      }
      reply["resource_providers"].push_back({{"name", host}, {"uuid", host}});
      reply["provider_summaries"][host]["resources"]["VCPU"] = {{"capacity", capacity},
                                                                {"used", used}};
    }
    return reply;
  }

  asio::ip::tcp::acceptor acceptor_{loop(), {asio::ip::address_v4::loopback(), 0}};
  std::optional<asio::ssl::context> tls_;
  int64_t last_migration_ = 0;
};

}  // namespace gangway

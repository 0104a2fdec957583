#pragma once

#include <set>

#include "nova/session.h"

namespace gangway::nova {

using Resources = std::map<std::string, int64_t>;  // by Placement's class, such as VCPU

struct Server {
  std::string host, status;
  std::string task;                    // empty if it has none
  std::map<std::string, bool> traits;  // whether its flavor requires or forbids each
};

struct Provider {
  Resources free;
  std::set<std::string> traits;
};

struct Migration {
  int64_t id = 0;
  std::string uuid, source, status;
  bool is_scheduled = true;  // Nova's conductor has given it to its source

  bool has_ended() const {
    return status == "completed" || status == "error" || status == "failed" ||
           status == "cancelled";
  }
};

struct ComputeService {
  std::string id;
  bool is_up = false, is_disabled = false;
  std::string reason;  // for which it is disabled
  std::string zone;

  // nova-compute does that while its libvirtd is down, and enables itself afterwards.
  bool is_disabled_by_itself() const { return is_disabled && reason.starts_with("AUTO: "); }
};

struct ServerGroup {
  std::string name, policy;
  int64_t max_on_host = 1;  // under anti-affinity
  std::vector<std::string> members;
};

// The calls that Gangway makes of Nova and Placement. They throw as Session::call() does. Hosts
// have Nova's names here. Loop only.
class Cloud {
 public:
  explicit Cloud(CloudSettings settings) : session_(std::move(settings)) {}

  Task<std::optional<Server>> server(std::string uuid);              // nothing if it is deleted
  Task<std::map<std::string, Server>> servers_on(std::string host);  // by UUID
  Task<std::vector<ServerGroup>> server_groups();

  Task<> migrate(std::string uuid, std::string host);  // it returns before there is a Migration
  Task<std::vector<Migration>> live_migrations(std::string uuid);  // the latest first
  Task<std::string> why_migration_failed(std::string uuid);        // its latest; it may be empty
  // The instances of its latest migrations of any kind, by the migration's UUID.
  Task<std::map<std::string, std::string>> migrations_from(std::string host);

  Task<std::map<std::string, ComputeService>> services();           // by host
  Task<std::map<std::string, std::set<std::string>>> aggregates();  // their UUIDs, by host
  Task<> disable(std::string service, std::string reason);
  Task<> enable(std::string service);

  Task<std::map<std::string, std::string>> providers();                      // their UUIDs, by name
  Task<std::map<std::string, Provider>> providers_with_memory();             // by UUID
  Task<std::map<std::string, Resources>> allocations(std::string provider);  // by consumer

 private:
  Session session_;
};

}  // namespace gangway::nova

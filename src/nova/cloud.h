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
  std::string id;  // empty while Nova cannot reach its cell, and so knows nothing else of it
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
  // The instances of its migrations of any kind, by the migration's UUID.
  Task<std::map<std::string, std::string>> migrations_from(std::string host);
  // Nova's lists silently leave out a cell that does not answer. So an empty list means "none" only
  // if it is still empty after this call, which throws while that host's cell is down.
  Task<> require_cell_of(std::string host);

  Task<std::map<std::string, ComputeService>> services();           // by host
  Task<std::map<std::string, std::set<std::string>>> aggregates();  // their UUIDs, by host
  Task<> disable(std::string service, std::string reason);
  Task<> enable(std::string service);

  Task<std::map<std::string, std::string>> providers();                      // their UUIDs, by name
  Task<std::map<std::string, Provider>> providers_with_memory();             // by UUID
  Task<std::map<std::string, Resources>> allocations(std::string provider);  // by consumer
  Task<bool> has_allocations(std::string consumer);

 private:
  Session session_;
};

}  // namespace gangway::nova

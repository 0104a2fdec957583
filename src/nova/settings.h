// The [nova] tables of the daemon's configuration. docs/nova.md says what each key means.
#pragma once

#include <optional>
#include <vector>

#include "base/file.h"

namespace gangway {
class ConfigTable;
}

namespace gangway::nova {

struct HostSettings {  // of a host with guests
  Path directory = "/var/lib/gangway-nova";
  uint32_t user = 0;
  std::vector<std::string> isolated_projects;

  bool isolates(const std::string& project) const;
};

struct CloudSettings {  // of a control host
  std::string auth_url;
  std::string application_credential;  // or else the next four
  std::string user, project;
  std::string user_domain = "Default", project_domain = "Default";
  Path password_file;  // it is read at each login, so that it can be replaced
  Path ca_file;        // empty for the system's authorities
  std::string region, interface;
};

// These throw Error::kInvalid.
HostSettings read_host_settings(const ConfigTable& table);
CloudSettings read_cloud_settings(const ConfigTable& table);
std::string read_password(const Path& file);

}  // namespace gangway::nova

#include "nova/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <pwd.h>

#include "base/config_table.h"
#include "base/lists.h"
#include "nova/http.h"

namespace gangway::nova {
namespace {

constexpr size_t kMaxDirectoryBytes = 90;  // a socket's path has 107

// Keystone prints an id as 32 small hexadecimal digits. A project's name would isolate nothing.
std::string as_project_id(const std::string& text) {
  std::string id =
      absl::AsciiStrToLower(absl::StrReplaceAll(absl::StripAsciiWhitespace(text), {{"-", ""}}));
  if (id == "*" || (id.size() == 32 && std::ranges::all_of(id, absl::ascii_isxdigit))) return id;
  throw Error(Error::kInvalid, "\"{}\" is not a project's id; see `openstack project list`", text);
}

}  // namespace

bool HostSettings::isolates(const std::string& project) const {
  return has(isolated_projects, "*") || has(isolated_projects, project);
}

HostSettings read_host_settings(const ConfigTable& table) {
  table.allow_only({"directory", "user", "isolated_projects"});
  HostSettings settings;
  if (table.has("directory")) settings.directory = table.path("directory");
  if (settings.directory.native().size() > kMaxDirectoryBytes)
    table.reject("directory", fmt::format("may have {} bytes at most", kMaxDirectoryBytes));
  const std::string name = table.has("user") ? table.text("user") : "nova";
  const passwd* user = ::getpwnam(name.c_str());
  if (user == nullptr)
    table.reject("user", fmt::format("must be nova-compute's, and this host has no user {}", name));
  settings.user = user->pw_uid;
  if (!table.has("isolated_projects")) return settings;
  for (const std::string& project : table.texts("isolated_projects")) {
    settings.isolated_projects.push_back(
        table.check_value("isolated_projects", [&] { return as_project_id(project); }));
  }
  return settings;
}

std::string read_password(const Path& file) {
  std::string password = read_file(file);
  if (password.starts_with("\xEF\xBB\xBF")) password.erase(0, 3);
  password.erase(password.find_last_not_of("\r\n") + 1);
  if (password.empty() || password.find('\n') != std::string::npos)
    throw Error(Error::kInvalid, "{} must have one line, with the password", file.string());
  return password;
}

CloudSettings read_cloud_settings(const ConfigTable& table) {
  table.allow_only({"auth_url", "application_credential", "user", "project", "user_domain",
                    "project_domain", "password_file", "ca_file", "region", "interface"});
  CloudSettings settings{.auth_url = table.text("auth_url"),
                         .password_file = table.path("password_file")};
  table.check_value("auth_url", [&] { return Endpoint::parse(settings.auth_url); });
  table.check_value("password_file", [&] { return read_password(settings.password_file); });
  if (table.has("application_credential")) {
    settings.application_credential = table.text("application_credential");
    for (const char* key : {"user", "project", "user_domain", "project_domain"}) {
      if (table.has(key)) table.reject(key, "does not go with application_credential");
    }
  } else {
    settings.user = table.text("user");
    settings.project = table.text("project");
    if (table.has("user_domain")) settings.user_domain = table.text("user_domain");
    if (table.has("project_domain")) settings.project_domain = table.text("project_domain");
  }
  if (table.has("ca_file")) {
    settings.ca_file = table.path("ca_file");
    table.check_value("ca_file", [&] { const HttpClient trial(settings.ca_file); });
  }
  if (table.has("region")) settings.region = table.text("region");
  if (table.has("interface"))
    settings.interface = table.one_of("interface", {"internal", "public", "admin"});
  return settings;
}

}  // namespace gangway::nova

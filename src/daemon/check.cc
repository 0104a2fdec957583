#include "daemon/check.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <regex>

#include "base/config_table.h"
#include "daemon/certificate_check.h"
#include "libvirt/checks/allow_entries.h"

namespace gangway::daemon {
namespace {

void check_uri(const std::string& uri) {
  if (std::regex_match(uri, std::regex(R"(qemu(\+\w+)?:(//[^/]*)?/(system|session)(\?.*)?)")))
    return;
  throw Error(Error::kInvalid,
              "\"{}\" is not the URI of libvirt's QEMU driver; that is \"qemu:///system\", with "
              "three slashes",
              uri);
}

bool is_program(const Path& file) {
  std::error_code absent;
  return is_regular_file(file, absent) && access(file.c_str(), X_OK) == 0;
}

// The daemon works in the root directory.
void check_program(const std::string& program) {
  if (program.find('/') != std::string::npos) {
    const Path file = Path("/") / program;
    if (!is_program(file))
      throw Error(Error::kInvalid, "there is no executable file {}", file.string());
    return;
  }
  const char* path = std::getenv("PATH");
  for (const auto folder : absl::StrSplit(path != nullptr ? path : "", ':')) {
    if (is_program(Path(std::string(folder)) / program)) return;
  }
  throw Error(Error::kInvalid, "there is no program \"{}\" in PATH", program);
}

}  // namespace

void check_references(const Path& file, const Config& config) {
  const ConfigTable root = ConfigTable::load(file);
  root.table("tls").check_value("certificate", [&] { check_certificate(config); });
  const auto* host = std::get_if<GuestHostConfig>(&config.role);
  if (host == nullptr) return;
  const guest::Settings& guests = host->guests;
  if (!guests.libvirt_uri.empty())
    root.table("guests").check_value("libvirt_uri", [&] { check_uri(guests.libvirt_uri); });
  if (!guests.allow.empty())
    root.table("guests").check_value("allow", [&] { libvirt::check_allow_entries(guests.allow); });
  const auto check_hook = [&](const char* key, const std::vector<std::string>& command) {
    if (!command.empty()) root.table("hooks").check_value(key, [&] { check_program(command[0]); });
  };
  check_hook("before_move", host->hooks.before_move);
  check_hook("after_move", host->hooks.after_move);
}

}  // namespace gangway::daemon

#include "libvirt/checks/variables_links.h"

#include "base/guarded_file.h"
#include "libvirt/checks/own_files.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {

std::string why_variables_are_out_of_reach(const Path& path) {
  try {
    resolve_guarded(path);
    return "";
  } catch (const Error& error) {
    return fmt::format(
        "on the way to its firmware variables, {} (if you trust it, `chown -h root` it)",
        error.what());
  }
}

std::string why_own_variables_are_out_of_reach(pugi::xml_node domain) {
  const Path path = variables_file_of(domain);
  return !path.empty() && is_on_local_storage(path) ? why_variables_are_out_of_reach(path) : "";
}

// Any host can have this asked. So it tells nothing of a file that no domain may use.
std::string why_no_variables(const Path& path, const Allowed& allowed) {
  if (!may_be_own_file(path) && !is_open_to_domains(path, allowed)) return "";
  const std::string reason = why_variables_are_out_of_reach(path);
  return reason.empty() ? "" : "refuses it: " + reason;
}

}  // namespace gangway::libvirt

#include "agent/nova/needs.h"

#include "base/lists.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {
namespace {

constexpr std::string_view kIsolation = "isolation ";
// Without it, an instance that has local files stays on its host, with the reason.
constexpr bool kLocalDisksMove = true;

bool is_left_to_nova(const std::string& need, const std::string& uuid) {
  const std::string kind = need.substr(0, need.find(' '));
  if (kind == "storage") return !need.ends_with("/" + uuid);  // its folder must be shared
  if (kind == "file" || kind == "read") return !need.starts_with(kind + " /usr/");
  if (kind == "use")
    return need == "use devices/interface[ethernet]" || need == "use interface/target";
  return has(std::array{"write", "listed", "copy", "content", "alone", "bridge", "secret"}, kind);
}

}  // namespace

void describe_for_nova(proto::GuestDefinition& guest, const nova::HostSettings& settings,
                       bool has_driver) {
  proto::LibvirtDomain& domain = *guest.mutable_libvirt();
  if (domain.manager() != ledger::kNova) return;
  // An instance whose metadata names no project may be of any.
  const bool is_unknown = guest.tenant().empty();
  if (is_unknown) guest.set_tenant(domain.uuid());
  const bool is_listed = settings.isolates(guest.tenant());
  if (is_unknown || is_listed) guest.set_isolated(true);
  if (!kLocalDisksMove && !domain.local_files().empty())
    domain.set_obstacle("Gangway does not move Nova's local disks; have Nova migrate it");
  if (!has_driver) return;
  // Nova touches a base image for each migration, which would change all domains that share it.
  domain.clear_seen();
  std::vector<std::string> needs(domain.needs().begin(), domain.needs().end());
  std::erase_if(needs, [&](const auto& need) { return is_left_to_nova(need, domain.uuid()); });
  needs.emplace_back(ledger::kDriverNeed);
  if (is_listed) needs.push_back(std::string(kIsolation) + guest.tenant());
  domain.mutable_needs()->Assign(needs.begin(), needs.end());
}

std::optional<std::string> why_unmet_for_nova(const std::string& need,
                                              const nova::HostSettings* settings, bool has_driver) {
  if (need != ledger::kDriverNeed && !need.starts_with(kIsolation)) return std::nullopt;
  if (settings == nullptr) return "has no [nova] in its configuration";
  if (need == ledger::kDriverNeed)
    return has_driver ? "" : "has no nova-compute that runs Gangway's driver";
  const std::string project = need.substr(kIsolation.size());
  if (settings->isolates(project)) return "";
  return fmt::format("would not isolate it (add {:.64} to its nova.isolated_projects)", project);
}

}  // namespace gangway::agent

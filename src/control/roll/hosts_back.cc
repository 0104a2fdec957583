#include "control/roll/hosts_back.h"

#include "control/roll_call.h"

namespace gangway::control {
namespace {

// "r1-h02 (like 3 more) does not answer", or an empty text if no host fails.
std::string name_failing(const Names& hosts, std::string_view what, const auto& fails) {
  const auto count = std::ranges::count_if(hosts, fails);
  if (count == 0) return "";
  return fmt::format("{}{} {}", *std::ranges::find_if(hosts, fails),
                     count > 1 ? fmt::format(" (like {} more)", count - 1) : "", what);
}

}  // namespace

void note_boots(const ClusterView& cluster, api::Roll::Rack& rack) {
  for (const std::string& host : cluster.records.hosts_in(rack.name())) {
    if (cluster.fencing.is_known_off(host)) continue;
    api::Roll::Boot& boot = *rack.add_boots();
    boot.set_host(host);
    boot.set_id(cluster.ledger.hosts.find(host)->boot_id());
  }
}

Task<std::string> why_hosts_are_not_back(ClusterView& cluster, api::Roll::Rack rack,
                                         bool needs_new_boot) {
  Names hosts, in_old_boot;
  for (const api::Roll::Boot& boot : rack.boots()) {
    const proto::HostRecord* host = cluster.ledger.hosts.find(boot.host());
    if (host == nullptr) continue;  // it has been forgotten
    hosts.insert(boot.host());
    if (needs_new_boot && host->boot_id() == boot.id()) in_old_boot.insert(boot.host());
  }
  const RollCall call = co_await call_roll(cluster, hosts);
  std::string why = name_failing(hosts, "does not answer",
                                 [&](auto& host) { return !call.running.contains(host); });
  if (why.empty()) why = name_failing(in_old_boot, "has not rebooted", [](auto&) { return true; });
  for (const auto& [host, system] : call.systems) {
    if (why.empty() && !system.going_down().empty())
      why = fmt::format("{} is about to go down, or still booting ({})", host,
                        excerpt(system.going_down()));
  }
  if (!why.empty()) co_return why;
  const HostSurvey survey = co_await survey_hosts(cluster, hosts);
  co_return name_failing(hosts, "has a libvirt that does not answer", [&](auto& host) {
    return cluster.records.has_libvirt(host) && !survey.of(host).listing;
  });
}

}  // namespace gangway::control

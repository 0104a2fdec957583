#include "control/roll/hosts_back.h"

#include "control/roll/going_down.h"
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

Names noted_hosts(const Records& records, const api::Roll::Rack& rack) {
  Names hosts;
  for (const api::Roll::Boot& boot : rack.boots()) {
    if (records.ledger.hosts.find(boot.host()) != nullptr) hosts.insert(boot.host());
  }
  return hosts;
}

}  // namespace

void note_boots(const ClusterView& cluster, const api::Roll& roll, api::Roll::Rack& rack) {
  const Records& records = cluster.records;
  const Names due = reboots_due(records, roll, rack);
  Names hosts = records.hosts_in(rack.name());
  for (const auto& [name, control] : records.settings.all()) {
    if (control.record.rack() == rack.name() && !control.record.boot_id().empty())
      hosts.insert(name);
  }
  rack.clear_boots();
  for (const std::string& host : hosts) {
    if (cluster.fencing.is_known_off(host)) continue;
    api::Roll::Boot& boot = *rack.add_boots();
    boot.set_host(host);
    boot.set_id(boot_of(records, host));
    boot.set_must_end(roll.request().await_reboot() || due.contains(host));
  }
}

Task<> note_shutdowns(ClusterView& cluster, api::Roll::Rack& rack) {
  const RollCall call = co_await call_roll(cluster, noted_hosts(cluster.records, rack));
  for (api::Roll::Boot& boot : *rack.mutable_boots()) {
    if (!value_at(call.systems, boot.host()).going_down().empty()) boot.set_must_end(true);
  }
}

Task<std::string> why_hosts_are_not_back(ClusterView& cluster, api::Roll::Rack rack,
                                         Names in_old_boot) {
  const Names hosts = noted_hosts(cluster.records, rack);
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

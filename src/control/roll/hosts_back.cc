#include "control/roll/hosts_back.h"

#include "control/control_host_place.h"
#include "control/roll/going_down.h"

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
  const Names& own = records.hosts_in(rack.name());
  Names hosts = own;
  for (const auto& [name, control] : records.settings.all()) {
    if (!control.record.boot_id().empty() &&
        is_control_host_in(records, {rack.name()}, own, name, control.record.address()))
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

Task<RollCall> note_shutdowns(ClusterView& cluster, api::Roll::Rack& rack) {
  // These are read first, so that no answer is from an earlier boot.
  std::map<std::string, std::string> present;
  for (const api::Roll::Boot& boot : rack.boots())
    present[boot.host()] = boot_of(cluster.records, boot.host());
  RollCall call = co_await call_roll(cluster, noted_hosts(cluster.records, rack));
  for (api::Roll::Boot& boot : *rack.mutable_boots()) {
    const std::string sign = value_at(call.systems, boot.host()).going_down();
    if (!sign.empty()) boot.set_must_end(true);
    // The other sign, /run/nologin, is also that of a host that is still booting.
    if (sign.find("scheduled") != sign.npos) boot.set_id(present[boot.host()]);
  }
  co_return call;
}

Task<std::string> why_hosts_are_not_back(ClusterView& cluster, api::Roll::Rack& rack,
                                         Names in_old_boot) {
  const Names hosts = noted_hosts(cluster.records, rack);
  const RollCall call = co_await note_shutdowns(cluster, rack);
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

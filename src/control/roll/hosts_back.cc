#include "control/roll/hosts_back.h"

#include "control/control_host_place.h"
#include "control/roll/going_down.h"

namespace gangway::control {
namespace {

constexpr Duration kTimeout = 5s;  // a control host that misses it is asked again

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

// Adds the answers of the noted control hosts that are no hosts for guests.
Task<> ask_control_hosts(ClusterView& cluster, const api::Roll::Rack& rack, RollCall& call) {
  std::vector<std::string> names;
  for (const api::Roll::Boot& boot : rack.boots()) {
    if (cluster.ledger.hosts.find(boot.host()) == nullptr &&
        cluster.records.settings.all().contains(boot.host()))
      names.push_back(boot.host());
  }
  co_await for_each_index(names.size(), names.size(), [&](size_t i) -> Task<> {
    const std::string address = value_at(cluster.records.settings.all(), names[i]).record.address();
    net::ConnectionPtr connection;
    if (co_await try_await(cluster.network.dial(names[i], address, kTimeout), connection))
      co_return;
    const proto::AskShutdown question;
    proto::LastWork::Running system;
    const auto error =
        co_await try_await(connection->call<proto::LastWork::Running>(question, kTimeout), system);
    connection->close("it has been asked");
    if (!error) call.systems[names[i]] = system;
  });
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
  co_await ask_control_hosts(cluster, rack, call);
  for (api::Roll::Boot& boot : *rack.mutable_boots()) {
    call.systems.contains(boot.host()) ? boot.clear_is_silent() : boot.set_is_silent(true);
    const std::string sign = value_at(call.systems, boot.host()).going_down();
    if (!sign.empty()) boot.set_must_end(true);
    // The other sign, /run/nologin, is also that of a host that is still booting.
    if (sign.find("scheduled") != sign.npos) boot.set_id(present[boot.host()]);
  }
  co_return call;
}

Task<> ask_unheard_hosts_again(ClusterView& cluster, Names racks) {
  const Records& records = cluster.records;
  std::vector<std::pair<std::string, int>> held;  // a roll, and the index of its rack
  for (const auto& [id, stored] : records.rolls.all()) {
    const api::Roll& roll = stored.record;
    for (int i = 0; i < roll.racks_size() && roll.state() != api::Roll::RUNNING; ++i) {
      const std::string& name = roll.racks(i).name();
      if (racks.contains(name) && !unheard_hosts(records, roll, roll.racks(i)).empty() &&
          racks_going_down(records, roll).contains(name))
        held.emplace_back(id, i);
    }
  }
  for (const auto& each : held) {
    const std::string& id = each.first;
    if (records.rolls.find(id) == nullptr) continue;
    const etcd::Revision revision = records.rolls.revision(id);
    api::Roll roll = *records.rolls.find(id);
    const std::string before = roll.SerializeAsString();
    co_await note_shutdowns(cluster, *roll.mutable_racks(each.second));
    if (roll.SerializeAsString() == before) continue;
    co_await cluster.term.change([&](etcd::Transaction& to) -> std::optional<Event> {
      if (records.rolls.revision(id) == revision) records.rolls.put(to, id, revision, roll);
      return {};
    });
  }
}

Task<std::string> why_hosts_are_not_back(ClusterView& cluster, const api::Roll& roll,
                                         api::Roll::Rack& rack) {
  const Names in_old_boot = reboots_due(cluster.records, roll, rack);
  const Names hosts = noted_hosts(cluster.records, rack);
  const RollCall call = co_await note_shutdowns(cluster, rack);
  std::string why = name_failing(hosts, "does not answer",
                                 [&](auto& host) { return !call.running.contains(host); });
  const auto each = [](const std::string&) { return true; };
  if (why.empty()) why = name_failing(in_old_boot, "has not rebooted", each);
  if (why.empty())
    why = name_failing(unheard_hosts(cluster.records, roll, rack), "does not answer", each);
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

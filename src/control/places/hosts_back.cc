#include "control/places/hosts_back.h"

#include "control/places/rack_steps.h"
#include "control/state/control_host_place.h"

namespace gangway::control {
namespace {

constexpr Duration kTimeout = 5s;  // a control host that misses it is asked again

// "r1-h02 (and 3 more) does not answer", or an empty text if no host fails.
std::string name_failing(const Names& hosts, std::string_view what, const auto& fails) {
  const auto count = std::ranges::count_if(hosts, fails);
  if (count == 0) return "";
  return fmt::format("{}{} {}", *std::ranges::find_if(hosts, fails),
                     count > 1 ? fmt::format(" (and {} more)", count - 1) : "", what);
}

std::string boot_of(const Records& records, const std::string& host) {
  return boots_in(records)(host).value_or("");
}

Names noted_hosts(const Records& records, const ledger::Boots& boots) {
  Names hosts;
  for (const api::Roll::Boot& boot : boots) {
    if (records.ledger.hosts.find(boot.host()) != nullptr) hosts.insert(boot.host());
  }
  return hosts;
}

// Adds the answers of the noted control hosts that are no hosts for guests.
Task<> ask_control_hosts(ClusterView& cluster, const ledger::Boots& boots, RollCall& call) {
  std::vector<std::string> names;
  for (const api::Roll::Boot& boot : boots) {
    if (cluster.ledger.hosts.find(boot.host()) == nullptr &&
        cluster.records.settings.readable().contains(boot.host()))
      names.push_back(boot.host());
  }
  co_await for_each_index(names.size(), names.size(), [&](size_t i) -> Task<> {
    const std::string address =
        value_at(cluster.records.settings.readable(), names[i]).record.address();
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
  const Names due = ledger::reboots_due(rack.boots(), boots_in(records));
  const Names& own = records.hosts_in(rack.name());
  Names hosts = own;
  for (const auto& [name, control] : records.settings.all()) {
    if (!control.record.boot_id().empty() &&
        is_control_host_in(records, {rack.name()}, own, name, control.record.address()))
      hosts.insert(name);
  }
  records.ledger.hosts.require_readable_if([&](auto& host) { return host.rack() == rack.name(); });
  rack.clear_boots();
  for (const std::string& host : hosts) {
    if (cluster.fencing.is_known_off(host)) continue;
    api::Roll::Boot& boot = *rack.add_boots();
    boot.set_host(host);
    boot.set_id(boot_of(records, host));
    boot.set_must_end(roll.request().await_reboot() || due.contains(host));
  }
  note_exemptions(roll.request(), rack);
}

bool has_new_boot(const Records& records, const api::Roll::Rack& rack) {
  return std::ranges::any_of(rack.boots(), [&](const api::Roll::Boot& boot) {
    return boot_of(records, boot.host()) != boot.id();
  });
}

Task<RollCall> note_shutdowns(ClusterView& cluster, ledger::Boots& boots) {
  // These are read first, so that no answer is from an earlier boot.
  std::map<std::string, std::string> present;
  for (const api::Roll::Boot& boot : boots)
    present[boot.host()] = boot_of(cluster.records, boot.host());
  RollCall call = co_await call_roll(cluster, noted_hosts(cluster.records, boots));
  co_await ask_control_hosts(cluster, boots, call);
  for (api::Roll::Boot& boot : boots) {
    const bool is_heard =
        call.systems.contains(boot.host()) && present[boot.host()] != ledger::kUnknownBoot;
    is_heard ? boot.clear_is_silent() : boot.set_is_silent(true);
    if (!is_heard) continue;
    const std::string sign = call.systems[boot.host()].going_down();
    if (!sign.empty()) boot.set_must_end(true);
    // The other sign, /run/nologin, is also that of a host that is still booting.
    if (sign.find("scheduled") != sign.npos) boot.set_id(present[boot.host()]);
  }
  co_return call;
}

Task<> ask_unheard_hosts_again(ClusterView& cluster, Names racks) {
  const Records& records = cluster.records;
  for (const std::string& rack : racks) {
    const ledger::Place place = records.place(rack);
    for (const Hold& hold : place.holds()) {
      if (hold.state() > Hold::TOLD_SAFE ||
          ledger::unheard_hosts(hold.boots(), boots_in(records)).empty())
        continue;
      place_event::Advance heard{{hold.owner(), hold.roll()}, hold.state(), hold.boots()};
      co_await note_shutdowns(cluster, heard.boots);
      co_await cluster.term.change([&](etcd::Transaction& to) -> std::optional<Event> {
        const Hold* stored = ledger::hold_of_roll(records.place(rack), hold.roll());
        if (stored != nullptr && stored->SerializeAsString() == hold.SerializeAsString())
          stage_place(records, to, rack, heard);
        return {};
      });
    }
  }
}

Task<std::string> why_hosts_are_not_back(ClusterView& cluster, ledger::Boots& boots) {
  const Names in_old_boot = ledger::reboots_due(boots, boots_in(cluster.records));
  const Names hosts = noted_hosts(cluster.records, boots);
  const RollCall call = co_await note_shutdowns(cluster, boots);
  std::string why = name_failing(hosts, "does not answer",
                                 [&](auto& host) { return !call.running.contains(host); });
  const auto each = [](const std::string&) { return true; };
  if (why.empty()) why = name_failing(in_old_boot, "has not rebooted", each);
  if (why.empty())
    why = name_failing(ledger::unheard_hosts(boots, boots_in(cluster.records)), "does not answer",
                       each);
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

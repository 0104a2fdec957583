#include "control/drain/definition_hosts.h"

#include "control/state/cordon_text.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxHostsAsked = 32;
constexpr Duration kQuestionTimeout = 15s;

// The hosts that must have no other member of its group, if it is to go to this one.
Names hosts_too_near(const ClusterView& cluster, const std::string& group,
                     const std::string& host) {
  if (!cluster.is_exclusive(group)) return {};
  if (!cluster.wants_separate_racks(group)) return {host};
  Names rack = cluster.records.hosts_in(cluster.records.rack_of(host));
  std::erase_if(rack, [&](const std::string& each) { return !cluster.records.has_libvirt(each); });
  return rack;
}

// Throws Error::kInvalid if the host does not meet them, and Error::kUnknown if it does not say.
Task<> require_met(ClusterView& cluster, std::string host, std::vector<std::string> needs) {
  const auto unmet = co_await cluster.libvirt.ask_host(host, needs, kQuestionTimeout);
  if (!unmet) throw Error(Error::kUnknown, "{} has not said whether it could run it", host);
  for (const std::string& reason : *unmet) {
    if (!reason.empty()) throw Error(Error::kInvalid, "no host could run it: {} {}", host, reason);
  }
}

Task<> require_room(ClusterView& cluster, std::string host, const proto::GuestDefinition& guest,
                    PlannedDomains& planned) {
  if (guest.libvirt().local_files().empty()) co_return;
  std::vector<proto::GuestDefinition> domains;
  for (const auto& [to, name] : planned.running) {
    const proto::GuestRecord* first = to == host ? cluster.records.guest(name) : nullptr;
    if (first != nullptr) domains.push_back(first->definition());
  }
  domains.push_back(guest);
  const std::string reason = (co_await planned.files.give(host, domains, kQuestionTimeout)).back();
  if (!reason.empty()) throw Error(Error::kInvalid, "no host could run it: {} {}", host, reason);
}

// Only a host knows the groups of its shut-off domains. It knows only the domains that it has by
// now, so `given` has the others, and a dry run keeps `planned` too.
Task<> place_on(ClusterView& cluster, std::string host, const proto::GuestDefinition& guest,
                Definitions::Given& given, PlannedDomains* planned) {
  const proto::LibvirtDomain& domain = guest.libvirt();
  const Names near = hosts_too_near(cluster, guest.group(), host);
  const auto gets_another = [](const std::string& to, const char* what) {
    return Error(Error::kInvalid, "no host could run it: {} is to get another domain of that {}",
                 to, what);
  };
  for (const std::string& each : near) {
    if (!cluster.racks.live(each))
      throw Error(Error::kUnknown, "{} is silent, and may have another domain of its group", each);
  }
  for (const auto& [uuid, other] : given) {
    if (uuid != domain.uuid() && other.group == guest.group() && near.contains(other.host))
      throw gets_another(other.host, "group");
  }
  given[domain.uuid()] = {host, guest.group(), guest.memory_bytes()};  // others are choosing too
  std::vector<std::string> needs = ledger::needs_to_ask(domain);
  needs.push_back(ledger::need_of_name(domain));
  co_await require_met(cluster, host, needs);
  needs = {"apart " + guest.group()};
  for (const std::string& each : near) {
    if (!cluster.inventory.listing(each).domains.contains(domain.uuid()))
      co_await require_met(cluster, each, needs);
  }
  if (planned == nullptr) co_return;
  if (!planned->names.emplace(host, domain.name()).second) throw gets_another(host, "name");
  if (const auto error = co_await try_await(require_room(cluster, host, guest, *planned))) {
    planned->names.erase({host, domain.name()});
    throw Error(*error);
  }
}

}  // namespace

std::vector<std::string> hosts_for(const ClusterView& cluster, const proto::DrainRecord& drain,
                                   const proto::GuestDefinition& guest,
                                   const Definitions::Given& given, const Names& failed) {
  std::map<std::string, double> gets;  // by host
  for (const auto& [uuid, placed] : given) gets[placed.host] += placed.memory_bytes;
  std::vector<std::tuple<bool, double, std::string>> ranked;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    if (!cluster.takes_guests(host) || cluster.records.covers(drain, host) ||
        !stored.record.has_libvirt() || !cluster.fits(guest, host) ||
        !cluster.records.may_enter(drain, host)) {
      continue;
    }
    ranked.emplace_back(failed.contains(host), gets[host] - cluster.free_memory(host), host);
  }
  if (ranked.empty()) {
    const std::string why = why_destinations_are_cordoned(cluster.records, drain);
    if (!why.empty()) throw Error(Error::kInvalid, "no permitted host can take it: {}", why);
  }
  std::ranges::sort(ranked);
  std::vector<std::string> hosts(std::min(ranked.size(), kMaxHostsAsked));
  for (size_t i = 0; i < hosts.size(); ++i) hosts[i] = std::get<std::string>(ranked[i]);
  return hosts;
}

Task<std::string> choose_host(ClusterView& cluster, std::vector<std::string> hosts,
                              proto::GuestDefinition guest, Definitions::Given& given,
                              PlannedDomains* planned) {
  Error refusal(Error::kInvalid,
                "no permitted host with libvirt is live and has room to start it{}",
                cluster.is_exclusive(guest.group()) ? " apart from its group" : "");
  for (const std::string& host : hosts) {
    const auto error = co_await try_await(place_on(cluster, host, guest, given, planned));
    if (!error) co_return host;
    given.erase(guest.libvirt().uuid());
    if (refusal.kind() == Error::kInvalid) refusal = *error;
  }
  throw Error(refusal);
}

}  // namespace gangway::control

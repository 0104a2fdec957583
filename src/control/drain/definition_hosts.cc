#include "control/drain/definition_hosts.h"

#include "control/state/cordon_text.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxHostsAsked = 32;
constexpr Duration kQuestionTimeout = 15s;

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

}  // namespace gangway::control

#include "control/drain/safety.h"

#include "control/requests/accepted_store.h"
#include "ledger/server/disputes.h"

namespace gangway::control {

Task<SafetyEvidence> ask_libvirts(ClusterView& cluster, Names hosts) {
  SafetyEvidence evidence{.asked = now()};
  co_await cluster.libvirt.list_domains(hosts, evidence.asked);
  const auto probe = [&](std::string host) -> Task<> {
    if (co_await cluster.is_off_now(host)) evidence.off.insert(host);
  };
  TaskGroup probes;
  for (const std::string& host : cluster.libvirt.silent(hosts, evidence.asked)) {
    probes.start(probe(host));
  }
  co_await probes.join();
  co_return evidence;
}

Task<SafetyEvidence> gather_evidence(ClusterView& cluster, std::vector<proto::DrainRecord> drains) {
  Names hosts;
  for (const auto& drain : drains) hosts.merge(cluster.records.hosts_in(drain));
  SafetyEvidence evidence = co_await ask_libvirts(cluster, std::move(hosts));
  evidence.logs = co_await list_open_logs(cluster, drains);
  for (const auto& drain : drains) co_await cluster.quorum.refresh_for(drain, evidence.asked);
  co_return evidence;
}

std::string why_not_safe(const ClusterView& cluster, const proto::DrainRecord& drain,
                         const SafetyEvidence& evidence) {
  std::string reason = why_not_emptied(cluster.records, drain);
  if (reason.empty()) reason = why_libvirt_is_not_empty(cluster, drain, evidence);
  if (reason.empty()) reason = why_logs_are_needed(cluster, drain, evidence.logs);
  return reason.empty() ? cluster.quorum.why_needed(drain, evidence.asked) : reason;
}

std::string why_silence_matters(const ClusterView& cluster, const std::string& host,
                                const SafetyEvidence& evidence) {
  if (evidence.off.contains(host) || cluster.libvirt.silent({host}, evidence.asked).empty())
    return "";
  return fmt::format(
      "libvirt on {0} could not be asked what it runs; if that host has lost power, run `gangway "
      "host confirm-off {0}`",
      host);
}

std::string why_libvirt_is_not_empty(const ClusterView& cluster, const proto::DrainRecord& drain,
                                     const SafetyEvidence& evidence) {
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    if (std::string why = why_silence_matters(cluster, host, evidence); !why.empty()) return why;
  }
  return cluster.libvirt.why_in_use(drain);
}

std::string why_not_emptied(const Records& records, const proto::DrainRecord& drain) {
  const ledger::Ledger& ledger = records.ledger;
  for (const auto& [host, dispute] : ledger.disputes.all()) {
    if (!dispute.record.has_mark()) continue;  // it is only silent
    if (ledger::is_disputed(ledger) || has(drain.places(), host) ||
        has(drain.places(), dispute.record.rack())) {
      return fmt::format("{} does not trust the store; see `gangway status`", host);
    }
  }
  if (std::string why = why_former_hosts_are_awaited(records); !why.empty()) return why;
  if (drain.has_trial()) return "a trial empties no host";
  const Names hosts = records.hosts_in(drain);
  if (hosts.empty()) return "the ledger knows of no host there";
  for (const std::string& place : drain.places()) {
    if (records.hosts_in(place).empty() && !hosts.contains(place))
      return fmt::format("the ledger no longer knows {}", place);
  }
  if (const size_t guests = records.guests_in(drain).size(); guests > 0) {
    return fmt::format("{} {} there", guests, guests == 1 ? "guest is" : "guests are");
  }
  for (const std::string& host : hosts) {
    if (const Names& guests = ledger.guests_of(host); !guests.empty()) {
      return fmt::format("{} needs {}", *guests.begin(), host);
    }
    if (const std::string key = ledger.unreadable_record_about(host); !key.empty()) {
      return fmt::format("the store's record {} is unreadable, and may need {}", key, host);
    }
    if (const auto& guests = ledger.hosts.find(host)->unmanaged_guests(); !guests.empty()) {
      return fmt::format("{} runs {}, which the ledger does not manage", host, guests[0]);
    }
    if (!records.cordoned(host)) {
      return fmt::format("{} has been uncordoned, and may be given a guest at any moment", host);
    }
  }
  return "";
}

}  // namespace gangway::control

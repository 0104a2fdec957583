#include "control/drain/safety.h"

#include "control/controllers/domain_troubles.h"
#include "control/requests/accepted_store.h"
#include "control/roll_call.h"
#include "ledger/rules/staging.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxInactive = 500;  // they go into a drain's record

std::string why_in_use(const ClusterView& cluster, const std::string& host) {
  if (const std::string& error = cluster.inventory.error(host); !error.empty())
    return fmt::format("libvirt on {} does not answer ({})", host, error);
  const Listing& listing = cluster.inventory.listing(host);
  for (const auto& [uuid, domain] : listing.domains) {
    if (listing.has_process_of(uuid))
      return fmt::format("libvirt on {} runs the domain {}", host, domain.name);
  }
  const auto unsettled = cluster.records.unsettled_on(host);
  const std::string& guest = unsettled.empty() ? listing.tidying_up : unsettled[0]->guest();
  return guest.empty() ? "" : fmt::format("{} is still tidying up after {}", host, guest);
}

// The drain's hosts that an emulated guest has left since a drain last found them safe.
Names unconfirmed_sources(const Records& records, const proto::DrainRecord& drain) {
  const ledger::Ledger& ledger = records.ledger;
  std::map<std::string, etcd::Revision> safe_at;
  for (const auto& [id, stored] : ledger.drains.all()) {
    api::Drain summary;
    if (!summary.ParseFromString(stored.record.summary()) || !summary.safe_to_switch_off())
      continue;
    for (const std::string& host : records.hosts_in(stored.record))
      safe_at[host] = std::max(safe_at[host], stored.revision);
  }
  Names sources;
  for (const auto& [id, stored] : ledger.drains.all()) {
    for (const std::string& name : records.moves_of(id)) {
      const proto::MoveRecord& move = *ledger.moves.find(name);
      if (!move.has_domain() && move.handed_over_unix_ms() != 0 &&
          records.covers(drain, move.source()) && stored.revision > safe_at[move.source()]) {
        sources.insert(move.source());
      }
    }
  }
  return sources;
}

}  // namespace

Task<SafetyEvidence> ask_libvirts(ClusterView& cluster, Names hosts) {
  co_await cluster.inventory.await_loaded();
  SafetyEvidence evidence{.asked = now()};
  TaskGroup questions;
  for (const std::string& host : hosts) {
    if (!cluster.records.may_run_domains(host)) continue;
    questions.start([&]() -> Task<> {
      if (cluster.fencing.is_known_off(host)) {
        const bool is_off = co_await cluster.fencing.is_off_now(host);
        (is_off ? evidence.off : evidence.answering).insert(host);
        if (is_off) co_return;
      }
      co_await cluster.fencing.await_return(host);
      co_await cluster.inventory.look_at(host);
    });
  }
  co_await questions.join();
  co_return evidence;
}

Task<> ask_about_spare_copies(ClusterView& cluster, proto::DrainRecord drain,
                              SafetyEvidence& evidence) {
  Names sources = unconfirmed_sources(cluster.records, drain);
  const RollCall roll = co_await call_roll(cluster, sources);
  std::erase_if(sources, [&](const std::string& host) {
    const auto answer = roll.running.find(host);
    return answer != roll.running.end() ? answer->second.empty()
                                        : cluster.fencing.is_known_off(host);
  });
  evidence.with_spare_copies = std::move(sources);
}

std::string why_spare_copy_may_live(const SafetyEvidence& evidence) {
  if (evidence.with_spare_copies.empty()) return "";
  return fmt::format(
      "{0} has not said that it has ended its paused copies; if that host has lost power, run "
      "`gangway host confirm-off {0}`",
      *evidence.with_spare_copies.begin());
}

std::vector<std::string> inactive_domains(const ClusterView& cluster,
                                          const proto::DrainRecord& drain,
                                          std::vector<std::string> earlier) {
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    const Listing& listing = cluster.inventory.listing(host);
    if (listing.digest == 0) continue;
    std::erase_if(earlier, [&](const std::string& each) { return each.ends_with(" on " + host); });
    Names names;
    for (const auto& [uuid, domain] : listing.domains) {
      if (!listing.has_process_of(uuid)) names.insert(domain.name);
    }
    for (const std::string& name : names) {
      if (earlier.size() < kMaxInactive) earlier.push_back(fmt::format("{} on {}", name, host));
    }
  }
  return earlier;
}

Task<SafetyEvidence> gather_evidence(ClusterView& cluster, std::vector<proto::DrainRecord> drains) {
  Names hosts;
  for (const auto& drain : drains) hosts.merge(cluster.records.hosts_in(drain));
  // Nova comes first, so that libvirt lists an instance whose task has just ended.
  NovaTasks nova_tasks = co_await find_nova_tasks(cluster, hosts);
  SafetyEvidence evidence = co_await ask_libvirts(cluster, std::move(hosts));
  evidence.nova_tasks = std::move(nova_tasks);
  evidence.logs = co_await list_open_logs(cluster, drains);
  for (const auto& drain : drains) co_await cluster.quorum.refresh_for(drain, evidence.asked);
  co_return evidence;
}

std::string why_not_safe(const ClusterView& cluster, const proto::DrainRecord& drain,
                         const SafetyEvidence& evidence) {
  std::string reason = why_not_emptied(cluster.records, drain);
  if (reason.empty()) reason = why_a_domain_is_left(cluster, drain);
  if (const std::string what = awaited_of_nova(cluster, drain); reason.empty() && !what.empty())
    reason = "it waits for " + what;
  if (reason.empty()) reason = why_libvirt_is_not_empty(cluster, drain, evidence);
  if (const auto what = awaited_nova_task(cluster.records, drain, evidence);
      reason.empty() && !what.empty())
    reason = "it waits for " + what;
  if (reason.empty()) reason = why_logs_are_needed(cluster, drain, evidence.logs);
  return reason.empty() ? cluster.quorum.why_needed(drain, evidence.asked) : reason;
}

std::string awaited_nova_task(const Records& records, const proto::DrainRecord& drain,
                              const SafetyEvidence& evidence) {
  for (const auto& [host, task] : evidence.nova_tasks) {
    if (!task.empty() && records.covers(drain, host)) return task;
  }
  return "";
}

std::string why_silence_matters(const ClusterView& cluster, const std::string& host,
                                const SafetyEvidence& evidence) {
  if (!cluster.records.may_run_domains(host) ||
      cluster.inventory.has_answered(host, evidence.asked))
    return "";
  // From here, a host that has booted behind a partition looks just like one that is off.
  if (evidence.off.contains(host)) {
    if (cluster.fencing.stays_off(host)) return "";
    return fmt::format(
        "{0} was confirmed off, but may have booted out of reach and started domains; if it is off "
        "and nobody will switch it on, run `gangway host confirm-off {0} --stays-off`",
        host);
  }
  if (cluster.fencing.is_known_off(host) && evidence.answering.contains(host)) {
    return fmt::format(
        "{} was confirmed off, but its address answers, so libvirt may run domains there; start "
        "its daemon",
        host);
  }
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
  for (const Trouble& trouble : find_fenced(cluster)) {
    if (cluster.records.covers(drain, trouble.host))
      return fmt::format("{}: {}", trouble.domain.name(), trouble.text);
  }
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    if (evidence.off.contains(host)) continue;
    if (std::string why = why_in_use(cluster, host); !why.empty()) return why;
  }
  return "";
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
  if (ledger::is_disputed(ledger)) return "the store may lack decisions; see `gangway status`";
  if (std::string why = why_former_hosts_are_awaited(records); !why.empty()) return why;
  if (ledger::is_staging(drain)) return "a staging moves no guest";
  if (drain.has_trial()) return "a trial empties no host";
  if (drain.places().empty()) return "it moves chosen guests, and empties no host";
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
